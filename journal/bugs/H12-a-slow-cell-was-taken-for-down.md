# A slow cell was taken for one that is down

Status: fixed

Found by: a tester, by reading; a developer then showed it with real processes

**How it showed.** With answers that took 3 s, an old directory pinned an identity that had been replaced, and signed a new name
though the cell knew of a further cell. `order move` and `recover` had the first check too.

**Cause.** The challenge had 1 s, and the statuses of F73 had 2 s.

**Fix.** If two or more seats are late, and none has given a fresh signed answer, all are asked again for 10 s. By reading, a
connection that timed out did not count as late, so no command's patience grew over a round trip above 2 s. It counts now.

**Tests.** `a_slow_successor_still_shows_that_the_directory_is_out_of_date` and
`a_cell_whose_every_answer_is_slow_is_not_taken_for_down`, in `recovery/orders.rs`, and
`a_connection_that_is_not_made_in_time_is_late_and_a_refused_one_is_not`, in `crates/ops/src/hearsay.rs`.

**Cost.** Where packets are dropped, or most nodes are frozen, each of these checks takes 10 s longer. A refused connection costs
nothing. A cell that needs more than 10 s counts as down, as in offline signing.

**Seen to fail.** The first two with the second asking taken out, and the third with such a connection not counted.
