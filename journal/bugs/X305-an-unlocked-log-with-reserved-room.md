# No successor boots beside an unlocked log with reserved room

Status: fixed, for an appender of release 0.7 or later

Found by: the tester of the fixes to takeovers. It is what H36 leaves, and release 0.5 has it.

**How it shows.** Each successor ends `unavailable`. So it does if the appender is an instance that has already been fenced.

**Cause.** Only a file of the present owner that has become longer is excused from standing still.

**Fix.** A file has also grown if the end of its data has moved on. It may do so if its maker runs in this directory, as the owner or with a notice of that log's end.

**Test.** `nor_do_they_if_the_log_has_reserved_room_or_its_maker_is_fenced_already` in `crates/sdk/tests/bare/repairs.rs`.

**Cost.** A repeated look reads the end of each of those files.

**Rejected.** Excusing any change. A `cp` over the file during the boot looks the same, and a claim would rest on unsynced bytes, as in A01. The manual tells a program to leave the lock alone.

**What its tester tried.** Six successors in a row booted and wrote beside a fenced appender, also under backups.

**What is left.** An instance of 0.5 has no notice, nor has one that has closed its `Owner`, or that was fenced after an advance without the lock.
`known_issue_an_unlocked_log_whose_owner_has_closed_keeps_no_successor_out` shows it.

**Since release 0.7.** No program can unlock [the writer that hashes](../bare-writer.md). The test is `appends_keep_no_successor_out_though_their_owner_is_closed_or_fenced` in `crates/sdk/tests/bare/repairs.rs`.
