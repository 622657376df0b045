# A mount exited in the middle of a healing

Status: fixed
Found by: the tester of the fixes of syncs and healing

**How it showed.** A mounted program's log was damaged, and its disk failed writes for six seconds. The launch said to keep it running, and then exited. The next boot was `corrupt`. Release 0.7 loses the volume too.

**Cause.** The fix of Z43 had the samples close their volume after an error. The mount left without a close.

**Fix.** The mount closes its volume before it exits with an error.

**Test.** `a_launch_that_fails_heals_its_volume_before_it_exits`

**Cost.** On a disk that never works again, such a launch never exits.
