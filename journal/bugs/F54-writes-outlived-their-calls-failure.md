# Writes stayed after an error that said nothing was left

Status: fixed

Found by: a tester of the fixes to SQLite

**How it showed.** It showed with an `executemany` whose generator wrote to a second database, with a withheld query whose
function wrote, and with a generator whose `volume.get` timed out after rows were committed.

**Cause.** A batch kept only its last transaction. A nested statement joined no call. Only SQLite's errors were amended.

**Fix.** A batch keeps each open transaction that it has changed, and a nested statement joins as an outermost one does.
`tg_sqlite_stop_batch` amends a volume's own error.

**Tests.** `a_failed_batch_rolls_back_each_transaction_that_it_has_changed`, in `crates/sqlite/tests/sealed/failures.rs`.
`test_a_write_by_a_withheld_querys_function_is_rolled_back` and `test_a_generators_own_error_tells_of_the_rows_before_it`, in
`bindings/tests/sqlite/test_failures.py`.

**Cost.** One more function in the C library.
