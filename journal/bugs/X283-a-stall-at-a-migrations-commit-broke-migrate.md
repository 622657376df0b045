# A stall at a migration's commit made Django's `migrate` fail at every later launch

Status: fixed

Found by: the tester of savepoints and successors. Release 0.5 has it.

**How it showed.** The commit landed in doubt, and each retry found that its table existed.

**Cause.** If a migration has deferred statements, such as an index, Django records it in a second transaction.

**Fix.** An atomic migration [runs those before Django looks](X334-deferred-sql-counts-as-empty.md), so the record commits with the migration.

**Test.** `test_a_migration_and_its_record_are_one_commit`, in `bindings/tests/sqlite/test_frameworks_after_failures.py`.

**Cost.** None. Django still records a migration that is run backwards, or is not atomic, in a transaction of its own.

**What its tester tried.** The first script, and migrations that read the list, which showed X334.
