# A move never ended while the new cell answered in over a second

Status: fixed

Found by: the third check of release 0.3, which admitted it.

**How it showed.** With answers 1.3 s late, the move was still open after 25 s. Each repeat was another entry in the slow cell.

**Cause.** The sender gave up after one second, every time.

**Fix.** Each address has one attempt in flight for a batch. Its wait starts at 2 s and doubles after each timeout, with no
limit. Any member of an active cell signs for a batch that it has already applied, with no entry, so a repeat does not
wait for a slow log. What a member has applied is committed, so that receipt says no more than the leader's would.

**Tests.** `a_move_ends_though_every_answer_of_the_new_cell_is_late` in `crates/cli/tests/cluster/middleman/moves.rs`. In
`crates/mesh/tests/cell/moves.rs`, `a_batch_that_every_node_is_sent_is_logged_once_and_then_any_signs_for_it_alone` and
`a_successor_signs_for_no_earlier_import_until_it_is_activated`.

**Cost.** One key has four batches in flight at an address, not 16.
