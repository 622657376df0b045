# A stalled volume took all of a store's readers

Status: fixed
Found by: the first test of a whole store on a disk that stalls

**Cause.** One link may ask for 256 reads, and a store had 16 threads for them. If one volume's reads hung, as on a bad sector, that store served no other volume's reads, and answered no boot.

**Fix.** A volume takes at most 16 threads of a pool. That let two stalled volumes take all 32. So each pool has 16 more, which run only the job of a volume
that has none running. It takes at least 18 stalled volumes to fill a pool, and the store then counts as a stalled disk, which other zones make up for.

**Tests.** `a_stalled_volume_holds_up_no_other_volumes_reads_writes_or_boots`, `two_stalled_volumes_hold_up_no_other_volumes_reads` and `nor_do_sixteen`.

**Cost.** 32 more idle threads in a store. Beside two stalled volumes, each other volume has one job at a time in that pool.

**What the tester of its fix in 0.8 tried.** The change was read, and nothing was found. It was not tried on a stalled disk.
