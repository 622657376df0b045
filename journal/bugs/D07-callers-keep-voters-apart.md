# Idle callers, or machines with no seat, kept the voters from linking again

Status: fixed
Found by: the review of release 0.3, by reading

**How it showed.** Beside 1,500 silent connections to each peer port, or six machines with twelve links each, a cell stayed
closed for 20 s after a pause of 2 s.

**Cause.** The listener slept after each accept, so a dial waited in the kernel's queue past its timeout, and the newest
callers took every place. A dialled link is an accepted one at the other end, and strangers held all 64 of those.

**Fix.** One thread drains the kernel's queue. The address with the fewest waiting is served first, and the one with the most
is cut to make room. A machine with a seat passes the limit of 64, and keeps its own of 12.

**Tests.** The test in `crates/serve/src/guests.rs`, and `a_crowd_of_machines_with_no_seat_keeps_no_seated_one_out` in
`crates/cli/tests/cluster/node/impostors.rs`. The first cases now resume in 0.04 s and 0.09 s.

**Cost.** One more thread and up to 128 more open files for each of the peer and metrics ports.
