# A slow disk failed every other boot

Status: fixed
Found by: the tester of the fixes of syncs and healing

**How it showed.** With 154 MiB of logs and checkpoints on a disk that read 12 MB a second, a boot ended with "the volume's disk has stalled". The fix of Z413 brought this.

**Cause.** A boot read all those files back from the disk within one request, and so saw no progress.

**Fix.** Each piece that is read back counts as progress.

**Test.** `a_boots_sync_reports_each_piece_that_it_has_read_back`

**Cost.** None. A boot and a close on such a disk still take as long as the read, where 0.7 read the cache.

**What its tester tried.** Its script passes. A close on such a disk still gives up at its timeout, and a sample then exits 0 in silence (Z632).
