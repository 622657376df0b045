# On a full Btrfs, an append to reserved room is refused

Status: partly fixed (open for a log of under 2 KiB, and one that was written before its `reserve`)

Found by: a tester of [the bare writer](../bare-writer.md).

**How it shows.** A log has 8 MiB reserved, and other files fill the disk. On ext4 and XFS the appends go on. On Btrfs they fail with `ENOSPC`. Nothing is appended or lost, and the
instance goes on once there is room.

**Cause.** Btrfs copies the log's last block, which is partly written, to a new place. Appends of whole blocks went on.

**Fix.** `reserve` on an empty file sets `FS_NOCOW_FL`, as the SDK does for its own logs. Btrfs ignores that flag for a file that has bytes.

**Test.** `appends_go_on_into_reserved_room`, in `crates/program/sdk/tests/bare/btrfs.rs`.

**Cost.** Btrfs keeps no checksums for such a log, so a mirrored Btrfs cannot repair it. That is why the flag is not set for every file.

**What is left.** Btrfs keeps a file of under 2 KiB among its own records, and needs new room to move it out. Reserving a block before the first write did not prevent that.
`known_issue_so_they_do_in_a_log_of_under_2_kib` shows it. A snapshot also makes Btrfs copy the last block again.

**What the tester of its fix in 0.8 tried.** On a full Btrfs, 60 appends went on into reserved room and survived a power cut. After a `take_back` the reserve was gone, and the third append got `ENOSPC` though no other file had grown (one run).
