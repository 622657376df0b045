# A full volume under a quota could not boot

Status: fixed
Found by: flooding `kv` under a Btrfs quota of 400 MiB, and launching it again

**How it showed.** The running program warned thousands of times that its disk was nearly full, and some calls timed out. The next launch overflowed its stack. Nothing was lost.

**Cause.** The room was what the reserve held if that did not fit, and otherwise the file system's word, which leaves out the quota. A table's size follows the room, and the reserve follows the table.
So a large reserve did not fit and shrank, and the small one fitted and grew, for ever. A launch asked for the room on its own thread until it had others, so there the loop was a recursion.

**Fix.** A reserve that finds less room than is reported has measured the quota. The room is then that figure less the volume's files, whatever the reserve's size. It measures again at most every two seconds,
since nothing tells of a quota that has been raised. Only a launch's first question is asked on its own thread.

The same flood then ran for a minute with eleven healings. No call took over 1.8 s, and the next launch read every value and deleted 3,000 keys.

**Test.** `the_room_under_a_quota_is_the_same_whether_or_not_the_reserve_fits`
