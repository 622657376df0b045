# A session with `binds` refuses settings that it could keep

Status: fixed

Found by: a tester of release 0.7.

**How it showed.** `Session(binds={table: connection})` refused a setting under `AUTOCOMMIT`, though it never gives that connection back. So did the connection itself after the session had closed.

**Cause.** The dialect compares a session's connection only with its `bind`, and lifts the rule only when the pool gets the connection back.

**Fix.** It asks the session's transaction whether that will close the connection. That covers `binds` and `get_bind` alike.

**Test.** `test_a_session_takes_a_setting_only_on_a_connection_that_it_binds`.

**Cost.** The dialect reads one private field of SQLAlchemy's.

**What the tester of its fix in 0.8 tried.** Sessions with `bind`, `get_bind` and `begin_nested` took a setting only on a connection that they were given, and refused it on one from an engine.
