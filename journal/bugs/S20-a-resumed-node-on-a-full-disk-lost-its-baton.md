# A node that had resumed on a disk that took no writes lost its baton at the next SIGTERM

Status: fixed
Found by: a second reader, and then on real processes

**How it showed.** Three nodes parked and resumed, and could not create their new checkpoints. After another SIGTERM to all three, the cell was
closed even once the disks were mended, and no log had an end file. The manual says that nodes may be restarted freely while a cell does not resume.

**Cause.** Any failed write marked the noted log as broken, and a node with a broken log halts where it would park. But this log was the
inherited one, which the launch had not touched. The halt needed the same disk, and timed out.

**Fix.** Only the loss of its directory breaks an inherited log.

**Test.** `an_inherited_log_is_broken_by_the_loss_of_its_directory_but_not_by_a_failed_write`, in `crates/node/src/log/tests/vouching.rs`.

**The rest of it.** Once a launch had its own checkpoint, a failed write still turned SIGTERM into a halt. Equal disks fill together, so a restart of full nodes closed the cell. But a failed write harms no synced frame, and
a crash already parked with such a log. Now a node halts only if its log is lost or it cannot park. The simulator's nodes park on full disks too. The test is
`nodes_whose_disks_are_full_park_and_resume_once_there_is_room`, in `crates/cli/tests/cluster/parking/disks.rs`.
