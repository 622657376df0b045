# A failed sync ended an owner before it looked for damage

Status: fixed
Found by: the tester of the fixes of syncs and healing

**How it showed.** An older log was damaged, and the disk then failed writes for four seconds. The next write gave `io`, `close` healed nothing, and the next boot was `corrupt`. Release 0.7 has it too.

**Cause.** A failed append returned before the check of the files that the next boot needs, so the instance wiped the only sound copy.

**Fix.** A failed append runs that check too.

**Test.** `an_append_that_fails_still_looks_for_damage_to_the_older_files`

**Cost.** None in plain use. It missed damage beneath the cache, which is [Z631](Z631-a-failed-write-did-not-read-the-disk-for-damage.md).

**What its tester tried.** Its script passes. The same fault still loses the volume if the device itself did the damage (Z631).

**What its tester tried.** Its script still passes after the fix of Z631.
