# A pool's one shared connection is closed under its user

Status: fixed

Found by: a tester of release 0.7.

**How it showed.** Under `StaticPool`, one user changed a setting and kept its `Connection`, and a second asked the engine for one. The first then got "Cannot operate on a closed database"
at its next statement or commit. If `creator` always gives the same connection, every later user gets that too. Nothing is saved by half, and no setting leaks.

**Cause.** The pool replaces a connection whose settings have changed. This pool has only the one, and lends it to all at once.

**Fix.** The pool's entry keeps its users, and is replaced only once all of them have left. A `creator` that always gives the same connection still cannot replace it, so the user
after a changed setting gets an error, and not that setting.

**Test.** `test_a_static_pool_replaces_its_connection_only_once_all_have_left_it`.

**Cost.** Those who share the connection at one time share its settings, as on `sqlite3`.

**What the tester of its fix in 0.8 tried.** `StaticPool` and `SingletonThreadPool` keep a shared connection, and replace it once all have left. But with the default pool and threads, the fix lets a setting reach the next user (Z1080).
