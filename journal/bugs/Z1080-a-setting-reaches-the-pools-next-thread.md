# In SQLAlchemy, a setting reached the pool's next thread

Status: fixed
Found by: a tester of SQL

**How it showed.** Eight threads shared an engine. One turned foreign keys off and closed its connection, and another then saved an orphan row. It took 162 to 9,206 uses.

**Cause.** The fix of [Z34](Z34-a-shared-connection-is-closed-under-its-user.md) took a connection for shared while an earlier user was valid. SQLAlchemy puts it back in the pool just before it makes that user invalid.

**Fix.** Only a `StaticPool` shares a connection.

**Test.** `test_a_user_who_comes_as_the_pool_takes_a_connection_back_gets_no_setting`.

**Cost.** None.

**What its tester tried.** Its script passed. Settings reached no later user in four kinds of pool, with nested users and with a connection that was only collected.
