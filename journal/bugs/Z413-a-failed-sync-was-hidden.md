# A killed boot, or a removed marker, hid a failed sync

Status: fixed
Found by: a tester of segments. A reviewer found its siblings in `volume verify`, the scrub and `resolve_doubt`.

**How it showed.** A volume was copied to a disk that failed its writes. The first boot timed out inside its syncs, or a second `rsync --delete` removed its marker. The next boot acked a write, and after a restart of the host the copy was `corrupt` and the old directory `stale`.

**Cause.** Bytes were hashed in the cache. Safety rested on what a launch left behind after its sync had failed: a marker, or dropped pages.

**Fix.** `StoredFile` syncs a file and reads it back from the disk. A boot, `volume verify`, the scrub, a close, and an owner whose file another has touched all use it, and so do programs with their own files. A marker is now only a hint, so a launch that cannot make one goes on, as on a full XFS (Z435). If the disk lacks a log that the cache still has, the boot repairs it. [The journal](../reading-from-the-disk.md) has the options.

**Tests.** `a_boot_a_write_after_a_touch_and_a_close_each_leave_a_disk_that_boots_after_a_power_cut`, `verify_judges_a_log_as_the_disk_has_it`, `a_segment_is_hashed_as_the_disk_has_it`

**Cost.** Every boot and close reads its files from the disk. The figures are on that page.

**What its tester tried.** Both first scripts pass, and with damage beneath the cache no boot, standby or write after a touch acked on a bad disk (ext4 and Btrfs; boot and touch also with `data=journal`). The fix brought Z581 (a repeated rsync no longer mends segments), Z583 (a slow disk fails every other boot) and Z587 (verify on a disk that went read-only), and missed Z586 (a close with `data=journal`).
