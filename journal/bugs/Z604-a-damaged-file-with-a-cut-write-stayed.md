# A damaged file that ended in a cut write could not be removed

Status: fixed
Found by: a tester of the mount's fixes

**How it showed.** A long append was cut, and the block with the file's former end was damaged. Every `rm` under `--check-later` ended with `corrupt`.
The second fix of [Z380](Z380-a-host-could-wind-redis-back-with-a-torn-write.md) brought this, and it was never released.

**Cause.** A lookup took back the cut write, and so had to read that block. Every call on a name begins with a lookup.

**Fix.** A lookup changes nothing, since [nothing is taken back](Z603-a-boot-took-back-synced-bytes.md).

**Test.** `a_damaged_file_can_be_looked_up_whatever_follows_its_inode`.

**What its tester tried.** The first script passes, and the first `rm` succeeds.
