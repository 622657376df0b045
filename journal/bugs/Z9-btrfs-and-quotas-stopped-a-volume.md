# On Btrfs, or under a quota, a volume stopped for good

Status: fixed

Found by: a tester of release 0.6.

**How it showed.** A volume of 20 MiB in the 60 MiB that the manual asked for failed its writes with `io`, and so did the next launches.

**Cause.** Each append writes the last block of the log again, and Btrfs keeps the old extent until all of it is replaced. So a log took twice its length. And the room for deletions was judged by `fstatvfs`, which leaves out quotas.

**Fix.** A log is created with the flag that turns copy-on-write off. Once a volume has 1 MiB, its log takes the room for deletions with `fallocate`. A volume with segments [keeps a file](../spills-and-merges.md#a-full-disk) for it.

**Tests.** It needs root and a loop device, so it was run by hand. In the same 60 MiB, as a file system and as a quota, all of 12,000 overwrites were acked.
