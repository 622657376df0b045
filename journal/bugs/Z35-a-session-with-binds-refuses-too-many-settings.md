# A session with `binds` refuses settings that it could keep

Status: open

Found by: a tester of release 0.7.

**How it showed.** `Session(binds={table: connection})` refused a setting under `AUTOCOMMIT`, though it never gives that connection back. So did the connection itself after the session had closed.

**Cause.** The dialect compares a session's connection only with its `bind`, and lifts the rule only when the pool gets the connection back.

**What to do.** Make the setting before the session first uses the connection.

**Expected to fail.** `known_issue_a_session_that_binds_a_connection_takes_a_setting`.
