# No successor boots beside an unlocked log with reserved room

Status: open

Found by: the tester of the fixes to takeovers. It is what H36 leaves, and release 0.5 has it.

**How it shows.** Each successor ends `unavailable`. So it does if the appender is an instance that has already been fenced.

**Cause.** Only a file of the present owner that has become longer is excused from standing still.

**Test.** `known_issue_an_unlocked_log_with_reserved_room_keeps_no_successor_out` in `crates/sdk/tests/bare/repairs.rs`.

**Rejected.** Excusing any change. A `cp` over the file during the boot looks the same, and a claim would rest on unsynced bytes, as in A01. The manual tells a program to leave the lock alone.
