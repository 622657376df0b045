# A restarted node on a slow disk never got its seat back

Status: fixed
Found by: the tester who checked the promises

**How it showed.** With syncs of 0.8 s, it was admitted, evicted after 10 s and launched again, without end.

**Cause.** A new log takes over a dozen syncs, and that time counted against the learner.

**Fix.** A learner that waits for its first sync is not timed, since its next launch would only begin again. It still gives way to another launch that asks for the seat.

**Test.** `a_restarted_node_gets_its_seat_back_however_long_its_log_takes_to_begin`, in `lab/sim/src/tests/bad_disks.rs`.

**Cost.** None. Voters of 0.5 still evict it, if they are a majority.
