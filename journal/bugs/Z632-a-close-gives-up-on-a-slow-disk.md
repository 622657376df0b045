# A close gives up on a slow disk, and the samples then exit with 0

Status: fixed
Found by: the second tester of the fixes of the stores and of healing

**How it showed.** A disk needed longer than the timeout to read a volume's logs, and had damaged one. `kv` exited with 0 and no word, and the next boot was `corrupt`. Release 0.7 ends the same way, since it read only the cache.

**Cause.** The fix of Z583 counts a read's progress only for a boot. The samples pass over a close's `unavailable`.

**Fix.** A close that waits for nothing but its disk gets its whole timeout again for each megabyte that it reads back, and for each operation that ends well. So it
gives up only on a disk that has stood still for that long. A sample then prints the error, and exits with 3.

A sample still exits with 0 if its close waited for the mesh. That happens only after a request has been answered with `unavailable`, and the samples promise 0 then.

**Tests.** `a_close_waits_for_as_long_as_its_reading_of_the_files_gets_further`, `a_close_that_could_not_read_the_files_fails_the_program`, `a_boots_sync_reports_each_piece_that_it_has_read_back`

**Cost.** A close on a slow disk takes as long as the read. A sample whose disk has stalled exits with 3, where it exited with 0.

**What failed.** In its tester's case the close now takes 61 s, and heals the volume. It reads 30 MB at 1 MB a second, and then the checkpoint that replaces them. The tester's script waits only
60 s, so a copy that waits longer was run. Reading the newest files first did not bring the close under 60 s, and was undone.

**What its tester tried.** With copies, a close exited 0 beside stores that were dead or cut off, and waited 42 s for a spill over a slow link with a timeout of 3 s. A slow disk with one copy was not tried.
