# Large sorts fail each other, and leave their data in the volume

Status: fixed
Found by: a tester of the clients

**How it shows.** Four connections each sorted 150 MB on a healthy mesh, and 10 of 12 sorts failed as `unavailable`. After a few such rounds, 134 MB
of their temporary data stayed in the volume. It can hold rows that are deleted later.

**Cause.** Each temporary file's `Outbox` may have a quarter of the backlog in flight, and `Stall::Backlog` is not tried again. `Drop for
ScratchOverflow` tries one sweep, which the full backlog refuses.

**Fix.** A write [waits until the volume takes it](../sql-that-waits.md), and an outbox goes by the volume's own backlog. A full backlog refuses no sweep. One that fails for
another reason is owed, and the next statement repeats it.

**Tests.** `large_sorts_wait_for_each_other_on_a_slow_disk`, `a_commit_waits_out_a_full_backlog`, `an_interrupt_ends_that_wait` and `temporary_data_is_removed_though_the_backlog_is_full`.

**Cost.** A SQL write beside a full backlog blocks its thread, where it used to fail at once.

**What its tester tried.** A writer with savepoints, a temporary table and `VACUUM` ran beside two sorts for about ten minutes in all, with one copy and three, under interrupts, paused nodes and stores, kills and takeovers, and every result matched plain SQLite. Statements and scripts now take one timeout, but a closure still takes two (Z1083).
