# A second `order submit` in an outage revived a withdrawn revocation

Status: fixed
Found by: a tester of the operator's tools

**How it showed.** An offline revocation was withdrawn and refused. Submitted again while the cell was closed, it became pending, and the
recovery revoked the machine for good.

**Cause.** `submit` made a floor pending before it knew anything of its number.

**Fix.** It makes nothing pending if the directory has a receipt of the order's own identity for that number or a later one, or a note that this
signed order was refused for good. The error then says so, and to give a new order. A serving cell that has forgotten the number, and lacks the floor,
has shown that the order is void.

No valid revocation is lost. An order that was only early is not noted. A note names the signature, since a better key may get the same order
through. A file that is pending already stays. And if the order was carried out from elsewhere, a plan refuses logs that lack the later receipt.

**Tests.** `crates/cli/tests/cluster/recovery/spent_orders.rs`.

**Cost.** An empty file for each such refusal. A directory that never saw the withdrawal or the refusal cannot know of it while the cell is closed,
and makes the order pending, as it must for a valid one. The recovery then finds it out: see [K08](K08-a-recovery-carried-out-an-order-withdrawn-elsewhere.md).

**Since then.** [N04](N04-status-hid-a-pending-revocation.md) deleted the notes of refusals. A receipt for the number still keeps the order from becoming pending.
