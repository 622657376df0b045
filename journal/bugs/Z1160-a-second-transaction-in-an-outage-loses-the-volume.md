# A second long transaction in one outage of the cell loses the volume

Status: open
Found by: the fixer of [Z1130](Z1130-a-busy-owner-cut-off-from-its-cell-keeps-its-standby-out.md)

**How it shows.** A Rust program runs two transactions of 15 s while its cell is down, and the cell comes back early in the second. A standby takes over from
the well owner. Nothing that was acked is lost.

**Cause.** The word that the mesh is silent lapses only once in each silence. After that only the volume can take it back, and the transaction holds the volume.

**What was tried.** Letting the word lapse in every transaction brought Z1130, which is worse.

**What is left to try.** Have the beats' thread ask the mesh and check the answer without the volume's lock, and end the silence on that alone.
The simulator would then have to deliver that answer during the test's transaction.

**Test.** `known_issue_an_owner_beats_once_the_mesh_is_back_in_its_second_transaction`, in the simulator.
