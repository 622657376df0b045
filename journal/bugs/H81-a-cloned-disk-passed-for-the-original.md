# A disk that a node had left for its clone was offered to a recovery

Status: fixed, and [the record of disks has since been deleted](../marks.md), with this bug's test

Found by: reading the fix of A7

**How it showed.** A node's ext4 image was copied block for block, and the node went on with the copy, restarted or
running. After a power cut the original came back, and `--start recover` offered its stale log, as in A7.

**Cause.** The record names a directory by its inode and birth time, which a clone shares.

**Fix.** Each time a node has its seat and has written in a directory, the supervisor raises a number in the directory's
extended attribute, syncs it, and then records it. A recovery node refuses the current directory if its number is lower
than the record's. A crash between the two steps leaves the number higher, which is taken.

**Test.** `a_disk_that_a_node_has_left_for_its_clone_is_offered_to_no_recovery`, in
`crates/cli/tests/cluster/recovery/disks.rs`. Both first cases pass, on loop devices.

**Cost.** An attribute, a new field in the record, and three syncs at each launch. A file system without such attributes
gets a warning, and loses nothing by it ([J60](J60-an-unrecorded-old-log-came-back.md)). A snapshot from the node's last launch still passes for its disk, since
the node never left it.

**Not built.** Recording the log's name. An operator who copies an older log into the same directory, for a recovery
that has no other, would be refused. The file system's UUID is cloned too.
