# Going on from a successor overrode a receipt, and a retired volume returned

Status: fixed

Found by: a tester of recovery. The fix of X43 caused it.

**How it showed.** A successor opened from old disks. A colleague's receipt was merged in before its confirmation, and `recover` still went on from it.

**Cause.** A receipt is passed over once the current identity is known to lack it, and an unconfirmed successor could become current.

**Fix.** It cannot if it lacks that order, whatever the flags.

**Test.** `no_flag_takes_the_cell_on_to_one_that_lacks_an_order_with_a_receipt`, in `crates/cli/tests/cluster/recovery/lost_orders.rs`.

**Cost.** None.

**What its tester tried.** Its script passes in all four forms. The receipt is still overridden in a directory without the sent plan (X470), or if it is merged after the cell has gone on (X471). The new check also refuses a successor that every holder has reported as confirmed (X474).
