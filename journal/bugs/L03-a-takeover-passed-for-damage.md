# A takeover made `PRAGMA integrity_check` call a sound database corrupt

Status: fixed

Found by: a tester of the clients

**How it showed.** The instance was fenced or closed during the check. It gave no error, but rows such as "unable to get the page".

**Cause.** An ended instance has erased its pages. SQLite's check takes a failed read for a finding, and goes on.

**Fix.** A failed read leaves a refusal for the progress handler, which stops the running statement before it gives a row or ends.

**Test.** `an_instance_that_ends_during_an_integrity_check_reports_no_damage`, in `crates/sqlite/tests/sealed/fencing.rs`.

**Cost.** Such a statement can fail with `SQLITE_INTERRUPT` in place of `SQLITE_IOERR`. Its cause is the same.
