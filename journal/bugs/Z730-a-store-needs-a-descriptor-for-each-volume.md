# A store needed a descriptor for each volume

Status: fixed
Found by: a developer, who was to show 20,000 volumes in one group

**How it showed.** The testers' scripts for many volumes refuse to run without a descriptor for each. With a hard limit of 20,000 open files, no store could keep 20,000 volumes.
That was read from the code, and not run. The shipped units allow a million.

**Cause.** The shelf kept every volume's directory open, however idle.

**Fix.** The first 512 stay open, and an operation on any other opens its directory afresh. We thought that a replaced directory would show in its files' stamps, which was wrong ([Z830](Z830-a-restored-directory-past-the-512th-got-receipts.md)).

**Test.** `many_volumes_take_few_descriptors_and_the_last_still_notices_a_restore`. Six stores then kept 20,000 volumes each under that limit.

**Cost.** A few more system calls for each operation on those other volumes. We did not time them.

**What its tester tried.** Past the 512th volume, a directory that is put back between a boot and its first write gets receipts for files that it lacks, which 0.7 does not (Z830). One that is put back before the boot is noticed.
