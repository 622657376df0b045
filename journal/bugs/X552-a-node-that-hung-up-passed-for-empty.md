# `status` said `CLOSED` of a parked cell whose nodes stopped between two questions

Status: fixed

Found by: the tester of the core.

**How it showed.** Two waiting nodes got SIGTERM while `status` waited for a dark seat. It said that they had no state, and the cell then resumed. Release 0.5 has it too.

**Cause.** Only a timeout counted as no answer. A refused or broken connection passed for a node of 0.4, which has nothing parked.

**Fix.** A node of 0.4 answers with a refusal, so any missing answer now leaves its keeper unknown. `recover` and `recover halt` share that code.

**Test.** `a_node_that_hangs_up_before_it_says_what_is_parked_is_not_called_empty`, in `crates/cli/tests/cluster/parking/recoveries.rs`.

**Cost.** None.
