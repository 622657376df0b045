# A busy bare program that appended to a log proved none of its acks

Status: fixed
Found by: a tester of the clients. It is the rest of Z419, and release 0.7 has it too.

**How it showed.** A program in C appended five times a second, and was killed. A recovery lost 50 acked writes, and its true disk booted without them and with no alarm.

**Cause.** A bare ack is proved by a file's name. Such drafts make no file, and the proof of an idle owner never came.

**Fix.** A draft that makes no file renames the proof to the ack before it. The rename comes before the log's sync and the directory's sync after it, so that a journal commits both at once.

**Test.** `a_busy_log_proves_each_ack_but_the_last`

**Cost.** One rename and one sync of the directory for each such draft. For 2,000 short appends on a crowded machine, in a debug build, three runs of each, a write took:

| Disk | Before, ms | After, ms |
|---|---|---|
| ext4 with a journal | 4.6, 3.2, 3.9 | 3.1, 4.4, 4.1 |
| ext4 with none | 3.1, 3.4, 2.8 | 7.2, 5.7, 6.2 |

**Rejected.** A proof once a second, or a rename with no sync, would leave a second of acks unproved after a power cut, which is also what closes a cell.

**What its tester tried.** The first script passes. A C fuzzer with 15,000 acks, takeovers, pauses, 88 power cuts and 8 recoveries, on ext4, Btrfs and ext4 with no journal, found no lost write, reused counter or false alarm.
