# On a full Btrfs, an append to reserved room is refused

Status: limit

Found by: a tester of [the bare writer](../bare-writer.md).

**How it shows.** A log has 8 MiB reserved, and other files fill the disk. On ext4 and XFS the appends go on. On Btrfs they fail with `ENOSPC`. Nothing is appended or lost, and the
instance goes on once there is room. The manual says so.

**Cause.** Probably that Btrfs must copy the log's last block, which is partly written, to a new place.
