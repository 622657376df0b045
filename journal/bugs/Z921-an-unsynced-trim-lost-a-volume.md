# A trim that was never synced lost a volume on ext4 with no journal

Status: fixed
Found by: a tester of the clients. Release 0.7 has it too.

**How it showed.** A program was killed, launched again, and wrote once. The power failed within 30 s. `e2fsck` cleared the old log's last extent, and every boot was `corrupt`. A bare `take_back` did the same.

**Cause.** The log's zeros were cut off with no sync. The new log's sync wrote the block of inodes that both share, with the old log's new length, but not its block of extents.

**Fix.** Every cut of a file that is needed is synced at once: a trim, a release of room, zeros that did not fit, and the bare API's cuts. That sync uses a descriptor of its own, so that it hides no failed write from the writer.

**Test.** `a_trimmed_log_outlasts_a_power_cut_after_another_files_sync`. Only the tester's second script covers `take_back`, and nothing covers the other two.

**Cost.** One sync for each close, for the first write after a crash, and for each `take_back` in a log.

**What remains.** A power cut during that very sync, as during any append on a file system with no journal.

**What its tester tried.** Both scripts pass, the second with the snapshot's Python package. A SQL fuzzer with 1,322 launches and 569 power cuts, on ext4 with and without a journal and on XFS, lost nothing.
