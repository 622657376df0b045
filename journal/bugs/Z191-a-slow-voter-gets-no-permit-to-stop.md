# A slow voter gets no permit to stop

Status: fixed
Found by: a second reading of the rule on slow disks. It was never released.

**How it showed.** A cell had three voters and no spare, and each sync of seat 0 took 25 ms longer. `order permit 0` exited 3, as did `order permit 1` and `status --wait`.
The runbooks that upgrade the nodes and replace the signing key stop there, until the disk is replaced or a spare is added. The disk can still be replaced under the running node.

**Cause.** A permit needs every voter healthy, including the one that is to stop. The reason for refusing, that writes would wait for the slow disk, does not apply to that one.

**Fix.** The leader excuses the voter that is to stop, if it finds that voter's disk slow. `order permit` used to wait for a healthy cell before it asked. It now also asks, once a second, while that seat's node says `slow`.

**What failed.** We first excused only the slow verdict, and still wanted the disk to keep up. But a disk with syncs of 600 ms often counts as stalled too.

**Test.** `a_voter_with_a_slow_disk_gets_a_permit_to_stop`, in `crates/cli/tests/cluster/node/slow_disks.rs`, was the expected failure.

**Cost.** If the cell has a second fault that its view does not show, or a leader of release 0.7, each try uses up an order's number.

**By design.** The other voters still get no permit, since writes would then wait for the slow disk. So `rollout` and the runbooks' loops still need the disk replaced, or a spare.

**What the tester of its fix in 0.8 tried.** Under writes, a voter with syncs of 60 ms got its permit in 0.2 s, and restarted with no failed write. Another voter got none, and nor did the slow one while another was paused or had just been killed.
