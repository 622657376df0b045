# Python's `RETURNING` undid what `FAIL` keeps

Status: fixed

Found by: a tester of the clients

**How it showed.** A trigger counted a wrong PIN, and then did `RAISE(FAIL)`. Outside `BEGIN` and with `RETURNING`, each count was lost, so guesses had no
limit. It came with A24, and is in no release.

**Cause.** The package's hidden transaction was rolled back at any error.

**Fix.** If the write itself breaks a constraint that `FAIL` applies to, the package commits what is left, and raises the commit's error if that fails. No
call lies between the failure and the commit, so Python runs no signal's handler there.

**Tests.** `test_a_failed_write_with_returning_leaves_what_it_does_on_a_plain_file`, in `bindings/tests/sqlite/test_failures.py`, and a case of
`test_a_signal_at_any_bytecode_loses_nothing`.

**Cost.** Such a failure makes one more round trip.

**Not built.** Committing after every error of SQLite's. Inside `BEGIN`, 3.40 leaves the earlier rows of a write that a `STRICT` table refuses, where alone it
would roll them back.
