# A recovery refused a sound log on a file system with no birth times

Status: fixed

Found by: the review of release 0.4

**How it showed.** A running node was given an ext4 with inodes of 128 bytes. It served from there and deleted its old log. After a power
cut, `--start recover` exited with an error about creation times, though that disk had the seat's only log.

**Cause.** The record of disks named directories by their birth times, and a recovery asked for one whenever there was a record.

**Fix.** [The record is deleted](../marks.md). One that 0.4 left is still read, and cannot name a directory that has no birth time.

**Test.** `only_the_last_directory_of_a_record_and_those_that_it_lacks_are_believed`, in `crates/supervisor/src/left_under_0_4.rs`.

**Cost.** None.
