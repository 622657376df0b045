# One crash of an old spare raised the level

Status: fixed

Found by: the review of release 0.3, by following the upgrade guide

**How it showed.** The voters were upgraded, and the spare of 0.2 crashed once. The cell evicted it and raised its level
within a second, so neither the spare nor a voter could come back on 0.2.

**Cause.** The leader took the lowest level of the present members. A seat with no member did not count.

**Fix.** The level rises only while every seat has a member, unless the seat is retired or its machine revoked.

**Tests.** `a_seat_with_no_member_holds_the_level_until_it_is_filled_or_removed` and
`the_last_old_voter_can_come_back_after_a_spare_has_taken_its_vote`, in `crates/mesh/tests/cell/levels.rs`.
`an_old_joiner_that_races_the_rise_either_holds_it_or_stays_out` left a seat empty, so the rise could no longer win. It
now upgrades that seat's node, and kills it as the old one arrives.

**Cost.** A machine that is gone holds an upgraded cell at its old level until its seat is removed or replaced. For a new cell,
see [H22](H22-an-empty-seat-held-back-a-new-cell.md).
