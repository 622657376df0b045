# A new machine in an old seat stayed `joining`

Status: fixed
Found by: following the manual of 0.6 on real processes

**How it showed.** The config gave a seat a newly enrolled machine. The cell rightly never admitted it, and nothing said why.

**Cause.** `status` compared only the members, and not the machines.

**Fix.** `status` says that the cell has another machine in that seat.

**Test.** `a_new_machine_in_an_old_seat_is_told_why_it_cannot_join`
