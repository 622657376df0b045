# A node of 0.3 that was held back had its only log refused

Status: fixed, and [the record of disks has since been deleted](../marks.md), with this bug's test

Found by: a tester of the last fix of [J63](J63-a-successors-old-log-came-back.md), which brought it. It is in no release.

**How it showed.** A link was pointed at a disk whose record could not be written, so the move was held back. The link was pointed back. After a power cut, a recovery refused the only
disk that the node had written, until its record was deleted.

**Cause.** The move had been recorded on the old disk, and then was not made.

**Fix.** A move that may be held back is recorded on the new disk first, and on the old one only if that worked. Any other move is made anyway, so both records are still tried.

**Test.** `a_move_that_was_held_back_leaves_no_record_against_the_nodes_only_log`, in `crates/cli/tests/cluster/upgrade/unrecorded_moves.rs`, fails without the fix.

**Cost.** The supervisor asks a node of 0.3 for its status before each such move.
