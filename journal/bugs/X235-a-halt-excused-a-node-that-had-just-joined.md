# A halt exited 0 though a node that had just joined refused it

Status: fixed

Found by: the tester of the core.

**How it showed.** The node joined while the command waited for a silent seat. The two went on acking writes.

**Cause.** A refusal counted as "nothing to save" on a status that could be 15 s old.

**Fix.** Such a seat is asked again, after the others have halted.

**Tests.** `a_node_that_joins_between_its_status_and_the_order_is_not_called_empty`, in `crates/cli/tests/cluster/recovery/halts.rs`.

**Cost.** One more question to each of them.
