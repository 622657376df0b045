# Large sorts fail each other, and leave their data in the volume

Status: open
Found by: a tester of the clients

**How it shows.** Four connections each sorted 150 MB on a healthy mesh, and 10 of 12 sorts failed as `unavailable`. After a few such rounds, 134 MB
of their temporary data stayed in the volume. It can hold rows that are deleted later.

**Cause.** Each temporary file's `Outbox` may have a quarter of the backlog in flight, and `Stall::Backlog` is not tried again. `Drop for
ScratchOverflow` tries one sweep, which the full backlog refuses.

**The fix to try.** Give all of a volume's outboxes one budget to wait for. Keep failed sweeps in the `Namespace`, and repeat them at its next write.

**Test.** `known_issue_large_sorts_wait_for_each_other_on_a_slow_disk`. None shows the data that stays.
