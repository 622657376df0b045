# The answer of a replaced identity made its successor look superseded

Status: fixed, and never released

Found by: a reader of the code, and then shown on real processes

**How it showed.** A cell was recovered onto its spares while its old voters were frozen. Once those woke, `status` called the cell `SUPERSEDED`, with `open` false and no `id`.
It said that the mesh directory was out of date, and to restart no node. So it advised leaving the old identity to serve. One host with the old identity's secret could get the same verdict.

**Cause.** The proof that `status` waits for was the first fresh answer of any identity of the lineage. Each identity but the directory's own counted as a later one.

**Fix.** An answer of one of the charter's predecessors proves nothing, so `status` goes on to the other seats. It still lists the old nodes as running under another charter.

**Test.** `the_answer_of_a_replaced_identity_does_not_make_its_successor_look_superseded`, in `crates/cli/tests/cluster/recovery/spares.rs`.
