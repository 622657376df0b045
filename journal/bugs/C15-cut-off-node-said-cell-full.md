# A cut-off node ended boots with `cell_full`

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** A cell had no room for limited keys. One node lost its links, and the operator raised the limit. 7 of
20 new volumes were still refused, with exit code 5.

**Cause.** A node decides in the handshake, from its own state, that a session may create no volume. The SDK took that
for the cell's word.

**Fix.** Such a session now asks the cell, with a fence that names no epoch and so changes nothing. The answer comes
through the log, and is `CellFull` only if the cell is full for limited keys then. Otherwise the program complains of
the welcome and shakes hands with another node. No frame or replicated state changes, and no earlier program sends that
fence.

**Tests.** `only_the_cells_log_ends_a_boot_for_want_of_room`, in `crates/sdk/tests/volume/handshakes.rs`, and
`a_session_that_may_create_nothing_learns_from_the_log_whether_the_cell_is_still_full`, in `crates/mesh/tests/cell`.
The first case creates all 20 volumes.

**Cost.** One more entry in the log for each boot that is refused. A node of an earlier release never confirms, so
until the cell is upgraded such a boot can end `unavailable`, with the reason in its message. Programs of earlier
releases still believe the handshake.

**Not built.** Judging the reserve at the claim. That needs a new field in every frame, which earlier programs lack.

**Seen to fail.** The first with the handshake believed again, and the second with the cell's answer to that fence taken out.
