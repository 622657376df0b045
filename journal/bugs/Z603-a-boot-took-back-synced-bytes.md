# A boot took back bytes that were synced and served

Status: fixed
Found by: a tester of the mount's fixes

**How it showed.** A service killed a child during a long append, synced the file, and told a client its size, which was 5,242,656 bytes. After an orderly restart the file was empty.
The second fix of [Z380](Z380-a-host-could-wind-redis-back-with-a-torn-write.md) brought this, and it was never released.

**Cause.** The inode kept its former size until a split write's last piece, or a sync by the writer's own thread. This launch showed the part, and the next one took it back.

**Fix.** No boot takes anything back, as in release 0.7. [The design's page](../mount.md#whole-writes-at-a-files-end) has the repairs that were weighed.

**Cost.** Z380 is open again for a Redis that is started without the guide's script.

**Test.** `the_part_that_a_killed_writer_has_left_is_still_there_at_the_next_launch`.

**What its tester tried.** The first script passes, with the same size before and after the restart. Redis under the guide's script kept all of about 4,900 transactions whole through 65 kills and stops of its four kinds of process, half of them just after a rewrite was asked for.
