# `volume verify` failed on a disk that had turned read-only

Status: fixed
Found by: the tester of the fixes of syncs and healing

**How it showed.** An error had turned a sound ext4 read-only, and `volume verify` failed with "Read-only file system". The fix of Z413 brought this.

**Cause.** It synced each file before it read the disk.

**Fix.** A launch that only looks passes over a sync that the file system does not take, and reads the disk all the same.

**Test.** `only_a_launch_that_will_write_needs_a_file_that_can_be_synced`

**Cost.** None.

**What its tester tried.** Its script passes. Nothing further was tried.
