# A Django migration finds `deferred_sql` false though it has statements

Status: fixed

Found by: the second tester of volumes. The fix of [X283](X283-a-stall-at-a-migrations-commit-broke-migrate.md) caused it.

**How it showed.** A migration with `while editor.deferred_sql:` never entered that loop.

**Cause.** The list called itself empty, so that Django would record the migration inside its transaction.

**Fix.** It is a plain list again. `Migration.apply` is wrapped, and ends by running a sealed, atomic editor's deferred statements. So the list is truly
empty when Django looks.

**Rejected.** A transaction round the executor's step, which would print "OK" before the commit.

**Test.** `test_a_migration_sees_its_deferred_statements`, in `bindings/tests/sqlite/test_frameworks_after_failures.py`.

**Cost.** Loading the backend replaces one method of Django.

**What its tester tried.** Migrations that rename or drop a model or a field with deferred indexes leave the same schema and records as on Django's own backend. One whose deferred index fails is undone whole, with foreign keys on again.
