# A withheld `ATTACH` or `DETACH` stayed after "did nothing"

Status: fixed

Found by: a tester of the fixes to SQLite

**How it showed.** The call timed out with neither flag, and the database was attached, or was gone with its rows.

**Cause.** Neither statement is part of a transaction, and neither commits.

**Fix.** Each counts as a commit, so the call is in doubt.

**Tests.** `a_withheld_attach_or_detach_is_in_doubt`, in `crates/sqlite/tests/sealed/failures.rs`.

**Cost.** None.
