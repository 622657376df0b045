# After a failed sync, a repeated copy no longer mended a large volume

Status: fixed
Found by: the tester of the fixes of syncs and healing

**How it showed.** A volume with segments was copied to a disk that failed its writes. Once the disk was repaired, `rsync --checksum` copied nothing, and every boot was `corrupt`. The fix of Z413 brought this.

**Cause.** That fix kept the cached pages so that they could repair the disk, but only logs and checkpoints were repaired from them. Every other tool saw the cache's sound bytes.

**Fix.** If a segment on the disk lacks its hash and the cache has it, the boot or the scrub writes those bytes again, and reads them back. `volume verify` repairs nothing.

**Test.** `a_segment_is_hashed_as_the_disk_has_it_and_repaired_from_the_cache`

**Cost.** A damaged segment is hashed a second time.

**What its tester tried.** Its script passes. Nothing further was tried.
