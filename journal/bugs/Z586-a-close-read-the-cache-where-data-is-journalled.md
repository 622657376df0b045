# A close read the cache where data is journalled

Status: fixed
Found by: the tester of the fixes of syncs and healing

**How it showed.** On ext4 with `data=journal`, a log was damaged beneath the cache. `kv` closed with 0, and after a remount the volume was `corrupt`. Release 0.7 has it too.

**Cause.** There a direct read is served from the cache, and the close kept the cached pages.

**Fix.** The close drops them, as a boot does. An owner heals from its memory, and needs none.

**Test.** `a_close_reads_the_disk_even_where_a_direct_read_would_be_served_from_the_cache`

**Cost.** On such file systems and on Btrfs, a close reads its logs and checkpoints from the disk.

**What its tester tried.** Its script passes. On XFS too, a close healed damage beneath the cache.
