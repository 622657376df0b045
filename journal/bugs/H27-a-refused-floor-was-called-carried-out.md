# After a recovery, a refused or withdrawn floor order was called carried out

Status: fixed

Found by: a tester of the fixes to the operator's tools

**How it showed.** `order submit` of such an order exited 0 with "has carried out", once a higher floor was in force. No release had this.

**Cause.** H25 compared the order with today's floors before it read the order's fate.

**Fix.** The fate comes first, so a refusal stands, and a withdrawal exits 2. For any other order that the floors cover, the tool says
that the cell enforces it and that there was nothing to do.

**Test.** `a_higher_floor_does_not_make_a_refused_or_withdrawn_order_carried_out`, in `recovery/moves.rs`.

**Cost.** None.
