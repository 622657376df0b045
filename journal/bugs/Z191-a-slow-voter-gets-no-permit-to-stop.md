# A slow voter gets no permit to stop

Status: open
Found by: a second reading of the rule on slow disks. It was never released.

**How it showed.** A cell had three voters and no spare, and each sync of seat 0 took 25 ms longer. `order permit 0` exited 3, as did `order permit 1` and `status --wait`.
The runbooks that upgrade the nodes and replace the signing key stop there, until the disk is replaced or a spare is added. The disk can still be replaced under the running node.

**Cause.** A permit needs every voter healthy, including the one that is to stop. The reason for refusing, that writes would wait for the slow disk, does not apply to that one.

**A fix.** Leave the permitted seat's slowness out of the checks in `vet_order` and in `voter_stops`. The other seats would still get no permit, which is the rule's purpose.

**Expected to fail.** `known_issue_a_voter_with_a_slow_disk_gets_a_permit_to_stop`.
