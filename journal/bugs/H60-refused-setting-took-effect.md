# A refused `PRAGMA foreign_keys` took effect

Status: fixed

Found by: a tester of the clients, by reading

**How it showed.** The pragma timed out with neither flag, which says that it did nothing. The setting had changed.

**Cause.** SQLite applies most settings as it prepares them, before any confirmation.

**Fix.** A pragma with a value is in doubt when it fails, as `ATTACH` is in a withheld call. Those that only look something up, and
those that only write to the database (H63), are as before. No rollback undoes a setting, so `rolled_back` does not cover it.

**Tests.** `a_setting_that_fails_is_in_doubt_since_it_has_taken_effect`, in `crates/sqlite/tests/sealed/failures.rs`.

**Cost.** A failed closure that has changed a setting is in doubt.
