# On XFS, the room for deletions ended a program that had three times its data

Status: fixed

Found by: the tester of full disks. The fix of L80 caused it.

**How it showed.** 12 launches ended in 1,500 writes.

**Cause.** XFS counts what it has set aside for a growing file as used, though it takes that back at need.

**Fix.** As for [X262](X262-roots-blocks-counted-as-full.md). The tester's script now passes.

**Test.** `root_may_use_the_blocks_that_ext4_keeps_for_it`, in `crates/cli/tests/cluster/full_disks.rs`.

**Cost.** None.

**What its tester tried.** The first script, once.
