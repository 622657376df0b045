# No log is sealed on a full disk if the end file's name needs a new block

Status: fixed
Found by: the tester of the fixes for slow and full disks

**How it shows.** On a full ext4, with the directory padded to just 53 names, no log was `ended`. Load alone did not reach that.

**Cause.** X393's fix keeps room for the bytes, but not for the name. A keeper's supervisor of 0.5 also lacks that fix.

**Fix.** On a full disk the marker holds the end file's name after its bytes, and a recovery reads it there. The link is made only if there is room.

**Tests.** `a_log_is_sealed_though_its_directory_cannot_grow`, in `crates/cli/tests/cluster/parking/disks.rs`, and `an_end_that_a_full_disk_has_left_in_the_marker_is_found`, in `crates/node/src/log/tests/vouching.rs`.

**Cost.** A recovery node of 0.5 does not find an end that has no link.
