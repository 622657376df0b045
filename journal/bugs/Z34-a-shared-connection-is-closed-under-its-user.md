# A pool's one shared connection is closed under its user

Status: open

Found by: a tester of release 0.7.

**How it showed.** Under `StaticPool`, one user changed a setting and kept its `Connection`, and a second asked the engine for one. The first then got "Cannot operate on a closed database"
at its next statement or commit. If `creator` always gives the same connection, every later user gets that too. Nothing is saved by half, and no setting leaks.

**Cause.** The pool replaces a connection whose settings have changed. This pool has only the one, and lends it to all at once.

**What to do.** Use the default pool, or make the setting in a `connect` listener.

**Expected to fail.** `known_issue_a_static_pool_closes_no_connection_that_is_in_use`.
