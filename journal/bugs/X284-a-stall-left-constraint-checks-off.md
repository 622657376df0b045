# A stall as Django entered `constraint_checks_disabled` left foreign keys off

Status: fixed

Found by: the tester of savepoints and successors. Release 0.5 has it.

**How it showed.** The connection later saved a row that pointed at nothing.

**Cause.** The pragma took effect and then failed, before Django's `try`.

**Fix.** A failure to turn the keys off turns them on.

**Test.** `test_django_is_as_before_once_an_outage_has_failed_a_migration`, in `bindings/tests/sqlite/test_frameworks_after_failures.py`.

**Cost.** None.

**What its tester tried.** The first script, once.
