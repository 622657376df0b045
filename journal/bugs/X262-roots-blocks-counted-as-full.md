# A program of root's failed its writes, though it could use ext4's reserved blocks

Status: fixed

Found by: the tester of full disks. The fix of L80 caused it.

**How it showed.** A put of one byte ended `kv`, with 67 MiB of room.

**Cause.** `statvfs` leaves those blocks out.

**Fix.** If that figure is too low, the log is padded with a MiB of zeros. The disk is nearly full only if they do not fit.

**Test.** `root_may_use_the_blocks_that_ext4_keeps_for_it`, in `crates/cli/tests/cluster/full_disks.rs`.

**Cost.** None.

**What its tester tried.** The first script, and 300 racing launches beside paused or idle owners, some with only ext4's reserved blocks
free. None of 9,405 acked writes was lost.
