# A restarted platform with its own mounts refused honest containers

Status: fixed
Found by: a tester of the fixes of Z885 to Z887. The fix of Z580 brought it.

**How it showed.** The platform ran in a mount namespace of its own. After its restart, each `run` in an older container was refused.

**Cause.** The new namespace gave the same mounts other ids.

**Fix.** It is that of [Z890](Z890-a-mount-id-that-was-used-again-hid-a-new-disk.md).

**Test.** `other_ids_for_the_same_mounts_replace_nothing`, on made-up tables of mounts.

**What its tester tried.** Its script and its control pass. See Z900 for what the fix brought.

**What its tester tried.** Its script passes, twice. The scripts of Z800, Z802 and Z885 to Z887 still pass.
