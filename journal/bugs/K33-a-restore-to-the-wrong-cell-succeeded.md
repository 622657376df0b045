# `order resend --delivered` to the wrong cell exited 0

Status: fixed
Found by: a developer, from a lead of a tester of the operator's tools

**How it showed.** With a `--to` or a `--cell` that was not that of the volume's move, the command said that the order had been carried out.
Nothing was restored.

**Cause.** A cell passes over a volume that it did not send to that destination, and the tool waited only until nothing was in transit.

**Fix.** Before the order is sent, the old cell must sign that each volume went to that cell, or is retired. `order submit` checks the same.

**Test.** `a_restore_is_refused_by_a_cell_that_did_not_send_the_volume_there`, in `crates/cli/tests/cluster/cells.rs`.

**Cost.** One inspection for each volume. A list that also has volumes which never made that move is now refused.

**Another lead, left as it is.** An offline node floor that the tool would not send, since the nodes ran below it, becomes pending if it is
submitted again in an outage. Its number is still free, so it is as valid as an order that is first submitted then. The command says that it
is pending and names the file, and a plan refuses nodes that are below it.
