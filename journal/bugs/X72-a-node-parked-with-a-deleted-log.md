# A node parked with a log that had just been deleted

Status: fixed
Found by: the tester of the fix of S20, which caused most of it

**How it showed.** Every disk was full. The operator emptied the data directories and restarted the nodes at once. They parked, and no log was left to resume or recover from. Release 0.5 wrote out its memory.

**Cause.** After a failure nothing watches the log's files. A sound log's are checked only every 250 ms, and 0.5 had that gap too.

**Fix.** On a signal, the log's thread first checks its files, or reads a failed log against its note. A node whose log is gone halts. One that gets no answer in time parks.

**Test.** `a_check_finds_deleted_segments_whether_or_not_the_disk_has_failed`, in `crates/node/src/log/tests/vouching.rs`, and `a_node_whose_log_has_just_been_deleted_leaves_its_memory_on_the_disk`, in
`crates/cli/tests/cluster/parking/disks.rs`.

**Cost.** A stop waits for the sync that is under way, for 250 ms at most, or up to 4 s if the disk has failed. The node serves meanwhile.

**What its tester tried.** Directories that were made anew, and files cut to nothing, on full and sound disks. A log too large to check in time was not tried.
