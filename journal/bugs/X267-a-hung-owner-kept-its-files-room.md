# A hung owner kept the room of removed files, and its successors failed with `io`

Status: fixed

Found by: the tester of full disks. Release 0.5 has it.

**How it showed.** After a promotion on a disk of three times the data, the 26th write failed.

**Cause.** The old owner still had its checkpoint and log open.

**Fix.** A successor empties the files that it removes, if another launch still has its notice on one of those logs, and they have no other
name.

**Test.** `a_hung_owner_keeps_no_room_of_the_files_that_its_successor_removes`, in `crates/sdk/src/os/directory.rs`.

**Cost.** A third launch that is loading those files starts again.

**What its tester tried.** The first script, and 300 racing launches beside paused or idle owners, some with only ext4's reserved blocks
free. None of 9,405 acked writes was lost.
