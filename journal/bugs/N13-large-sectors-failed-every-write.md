# A node could not write where direct I/O needs more than 4 KiB

Status: fixed
Found by: the check of release 0.4

**How it showed.** On a sound XFS with sectors of 16 KiB, every write of the log failed with `EINVAL`. The node reported a failing disk, and never voted.

**Cause.** The log took a file system's consent to `O_DIRECT` for consent to blocks of 4 KiB. It also assumed that a torn write spoils no more than those.

**Fix.** The node asks `statx` for the alignment, and uses direct I/O only if 4 KiB will do. Where the kernel does not say, the file system's block
stands in, since no sector is larger. Otherwise all of the log's files go through the cache.

That alone would have let a torn sector take synced frames with it, and both copies of a small one. So each copy of a frame, and each
edge of a segment, is padded to that unit. The reader needs to know nothing of it. Frames with trailers cannot be padded, since 0.4 must find them,
so on such a disk a log is safe from torn sectors only from level 5.

**Tests.** `nor_do_logs_on_a_disk_with_large_sectors` in `crates/cli/tests/cluster/recovery/damage.rs`, on a real XFS.
`so_does_one_whose_sectors_hold_two_blocks` tears and spoils whole sectors, and `frames_that_share_a_sector` shows that the padding is needed.

**Cost.** With sectors of 16 KiB a lone write takes 32 KiB. The node counts its segments' real size, so that brings checkpoints sooner and needs no more room.
