# A bare boot ends `unavailable` while its files are linked or touched in a tight loop

Status: partly fixed (open for a loader that opens over 128 MiB, and after a launch that crashed in its sync)

Found by: a tester of bare boots.

**How it shows.** If a file is linked or touched during every load, the boot runs out of attempts. An idle owner goes on. A busy one has been fenced by then, so nobody serves until a launch gets one load in peace. Nothing is lost.

**Cause.** A boot goes round again if a file's change time moves between its sync and the end of the load, since a copy may have written bytes that are not durable. A link moves that time too.

**Rejected, and not built.** Going by the time of modification, which `cp -a` sets back, or by the count of links, which a loop restores and a copy can accompany.
Either could ack on top of bytes that a power cut loses. A second read proves nothing, since it comes from the cache.

**Fix.** After a round in which only change times have moved, the boot hashes each file before the load, and gives the loader sealed copies in memory. A moved time then does not count if the copy has that hash,
and the file has it when it is synced and read back from the disk. So the bytes that the loader has verified are known to be durable, whatever the times say.

**What failed.** Comparing only the copy with the disk. That was durable too, but it claimed on a copy that was still being filled in, which `a_copy_that_is_appended_to_under_every_load_claims_nothing` forbids.

**Tests.** `a_takeover_ends_though_a_file_is_linked_during_every_load`, `a_boot_whose_file_is_linked_during_every_load_fences_nobody_in_vain` and `no_claim_rests_on_bytes_that_a_file_had_only_during_the_load`,
in `crates/program/sdk/tests/bare/boots.rs`.

**Cost.** None for a boot whose files stand still. Any other reads them up to three more times, and holds up to 128 MiB of copies.

**What is left.** A loader that opens more than that reads the rest in place. And while a crashed launch's marker is there, no check drops the cached pages. In both cases a moved time still sends the boot round again.
`known_issue_a_boot_ends_though_a_large_file_is_linked_during_every_load` shows the first.

**What the tester of its fix in 0.8 tried.** About 80 launches of a Python log under a loop of links, with unsynced copies, takeovers and power cuts, on ext4, Btrfs and ext4 with no journal; 29 booted from copies in memory, and none lost a write. With no journal, a marker was left after a power cut that followed a finished boot, and the next boot under links ended `unavailable`, which is the open part by a wider trigger.
