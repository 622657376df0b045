# A failed record of a node's disk was never tried again

Status: fixed, and [the record of disks has since been deleted](../marks.md), with this bug's test

Found by: reading the fix of A7

**How it showed.** A node was restarted on a second disk, and then on its first, while the record could not be written
for a moment. After a power cut, `--start recover` refused the true disk and took the stale one. The record is in no release.

**Cause.** The supervisor tried once, and relied on a recovery to find the directory pending. Only a directory that is
handed to a running node is ever pending.

**Fix.** It tries at each look at the directory, four times a second, and warns once.

**Test.** `a_return_to_an_earlier_disk_is_recorded_once_the_record_can_be_written`, in `crates/ops/src/data_dir.rs`.

**Cost.** None. A record that stays unwritable until the power fails stays wrong. It can then refuse the true disk, but no
acked write is lost ([J60](J60-an-unrecorded-old-log-came-back.md)).
