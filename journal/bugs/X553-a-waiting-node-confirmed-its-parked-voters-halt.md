# `recover halt` exited 0 while a halted node's keeper still had its baton

Status: fixed

Found by: the tester of the core.

**How it showed.** A waiting node obeyed the roots' halt while its supervisor hung. Two seats were later started again, and the cell acked a write. This is the rest of W7, and 0.5 has it too.

**Cause.** The supervisor ends the parked voter after the node has answered, so the tool never learns whether it did.

**Fix.** A seat whose keeper held a voter before the halt, or may have, counts as one that could resume, whatever its node answers.

**Test.** `a_waiting_node_that_halts_does_not_show_that_its_parked_voter_has_ended`, in `crates/cli/tests/cluster/parking/recoveries.rs`.

**Cost.** If such seats could make a majority, the halt exits 3 even where the supervisors did end them. `recover` goes on as before, since each recovery node ends its seat's voter.

**Rejected.** Having the node wait for its keeper before it answers, which would not cover nodes of 0.5.
