# A failed migration leaves a pooled connection's foreign keys off

Status: fixed. The fix below and its test went with [the dialect's emulation](../foreign-keys-in-sqlalchemy.md#what-replaced-it).

Found by: the tester of the last three fixes.

**How it showed.** A SQLAlchemy transaction wrote, sent `OFF` and failed before its `ON`. The next `DELETE` left orphans. X530's fix caused
it, and 0.5 does not have it.

**Cause.** The end of a transaction does not restore the keys.

**Fix.** [One rule](../foreign-keys-in-sqlalchemy.md) replaces the fixes of X400, X440, X490 and X530. The keys come back when the transaction
ends, unless it commits and `sqlite3` would have them off. Where the program may count on their being off, a cascade is refused.
The rule also covers `autocommit=False`, under which an `OFF` was ignored.

**Test.** `test_a_migration_leaves_no_pooled_connection_without_its_keys` and the rest of `bindings/tests/sqlite/test_foreign_keys.py`.

**Cost.** If a transaction that began with `OFF` is rolled back, its connection refuses cascades until the pragma is sent again.

**What its tester tried.** Its first case, on real processes, which now passes. Probes of the six fixes to SQL found X590 to X593.
