# A stalled volume took all of a store's readers

Status: open for two stalled volumes, and fixed for one
Found by: the first test of a whole store on a disk that stalls

**Cause.** One link may ask for 256 reads, and a store had 16 threads for them. If one volume's reads hung, as on a bad sector, that store served no other volume's reads, and answered no boot.

**Fix.** A volume takes at most 16 threads of a pool, and each pool has 32. Two stalled volumes can still take them all. The store then counts as a stalled disk, which other zones make up for.

**Test.** `a_stalled_volume_holds_up_no_other_volumes_reads_writes_or_boots`

**The fix to try for the rest.** Start another thread for each that has waited long, up to a bound, or let the volumes that stall share 16 between
them.

**Expected to fail.** `known_issue_two_stalled_volumes_hold_up_no_other_volumes_reads`.
