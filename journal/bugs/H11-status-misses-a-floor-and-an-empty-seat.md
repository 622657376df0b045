# Nothing named a voter below a floor, or a seat that held the level back

Status: fixed

Found by: a tester, by reading; a developer then showed it with real processes

**How it showed.** A node floor rose over one voter of three. `status` said healthy, with no obstacle to a restart, though that node
could never return. And a cell with an empty seat stayed at level 3 with no word.

**Cause.** The restart check took it that no floor rises over a running node, which D12 had ended. C21 added no warning.

**Fix.** A node that runs below a floor reports that obstacle itself. `status` warns of both from the cell's view, so it
also does for nodes of older releases.

**Tests.** `a_voter_that_a_floor_has_risen_over_is_named` in `diagnoses.rs`, and
`status_names_an_empty_seat_that_holds_the_level_back` in `upgrade/rolling.rs`.

**Cost.** The obstacle shows until the restart, even if a newer manifest is in place.

**What failed.** Having the supervisor ask for the floors every 2 s. That passed for clients' traffic, so a leader that no client
reached never made way.
