# The scrub called segments sound that it had never read

Status: fixed
Found by: a tester of segments

**How it showed.** After a boot with `--check-later`, the segments could not be opened for 50 ms. The program printed "all are sound" of a damaged copy.

**Cause.** A check left the list when it was asked for, and a shortage was ignored. So were those of each minute's check of lengths, and of a removal.

**Fix.** A check or a removal stays owed until the disk has answered. After a shortage it rests, and goes behind the others, so one unreadable file hides no damaged one. A file that is unchanged is known by `statx`, which needs no descriptor.

**Tests.** `the_scrub_gives_its_verdict_only_once_it_has_read_each_segment_that_it_could_not_open`, `a_check_of_lengths_and_a_removal_that_meet_a_shortage_are_asked_for_again`

**Cost.** None. While a segment cannot be opened, the scrub gives no verdict.

**What its tester tried.** The first script passes, and the scrub reported a segment that was damaged beneath the cache, on ext4 and on Btrfs.
