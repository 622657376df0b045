# `status` was silent while a cell lacked a revocation that it had missed

Status: fixed

Found by: a tester who ran a fleet of ten cells as a new user

**How it showed.** One cell was out of reach for `order revoke-machine`. Later `status` called it healthy, and the revoked host wrote there.

**Cause.** `status` warned only of orders that had been sent. A floor's file meant "enforced, or pending, or perhaps withdrawn", and two kinds of note beside it tried to say which.

**Fix.** `cells/CELL/floors` has one meaning: the cell must enforce this. Only a refusal removes a file. `status` warns of each that the cell's view lacks, with the
order to give and the file to delete. A recovery plan marks those that no log has. This deleted `submitted/`, `refused/` and the question of [K08](K08-a-recovery-carried-out-an-order-withdrawn-elsewhere.md), which had
needed three fixes.

A cell's own folder cannot cover a cell that refuses, one that a submitted order never names, or one that the directory learns of later. So a revocation that
was meant for every cell is also noted in `every-cell/floors`, which only `status` and a trusted merge read.

**Rejected, on paper.** Warning of any revocation that another cell has: one that was meant for one cell would warn for ever. Making a submitted revocation pending in
every cell: a recovery would then carry out what may have been meant for one.

**Tests.** `status_warns_while_a_cell_lacks_what_it_must_enforce`, in `crates/cli/tests/cluster/recovery/copies/late_revocations.rs`, and the marks in `recovery/spent_orders.rs`.

**Cost.** A withdrawn floor is carried out by a recovery or a new cell unless its file is deleted. The signers see it first, except for one that is submitted after they have confirmed.
[Q02](Q02-a-late-pending-floor-was-raised-in-silence.md) has since removed most of that cost.
