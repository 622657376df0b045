# A recovery node did not start if the record of disks could not be written

Status: fixed, and [the record of disks has since been deleted](../marks.md), with this bug's test

Found by: a tester of the fixes to relays

**How it showed.** A halted node had been given another directory. With the directory above unwritable,
`--start recover` ended with "cannot write", so its log was not offered. It is in no release.

**Cause.** The check settles the record, and a failure to save that was fatal.

**Fix.** It is a warning. The verdict does not depend on the save, and an unsettled record only refuses more.

**Test.** `a_record_that_cannot_be_written_takes_the_new_directory_and_refuses_the_old`, in `crates/ops/src/disk_history.rs`.

**Cost.** None.
