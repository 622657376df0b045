# An order for a volume that had left was refused, and corrected nothing

Status: fixed
Found by: a tester of the operator's tools

**How it showed.** A colleague moved a volume twice. The merge advised `order move`, which failed every time with "not in this cell".
So did `order retire`. Nothing was lost.

**Cause.** The register was corrected only after a move that the registered cell had accepted.

**Fix.** After that refusal of a move, a retirement or a change of program, the order's volumes are followed and the register is corrected.
The command still exits 1, and says to run it again.

**Test.** `an_order_for_a_volume_that_has_left_corrects_the_register`, in `crates/cli/tests/cluster/cells.rs`.

**Cost.** One inspection for each volume of a refused order.
