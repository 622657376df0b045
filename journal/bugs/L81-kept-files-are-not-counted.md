# The files that a boot keeps behind a small checkpoint are not counted

Status: fixed

Found by: random stories in the SDK's rig, while the bound of [L80](L80-a-large-transaction-wedges-a-full-volume.md) was measured. It breaks P74, and loses nothing.

**How it shows.** A volume of 1 MiB, whose room is 22 MiB, had 27 to 34 MiB of files in 4 of 291 stories. Each had crashes, and checkpoints that the rig held back for as long as writes
could go on. It has not been seen on a real disk.

**Cause.** Release 0.2 may not have synced a checkpoint under 1.5 MiB, so a boot keeps the files that such a checkpoint replaced until its own is acked. `DiskBudget` counts only the files that
the boot read. It takes a crash between a checkpoint's ack and its removal, and then several MiB of writes during a checkpoint of two or three syncs.

**Fix.** While such files are kept, writes wait for the launch's first checkpoint, but for the one that carries its hash.

**Cost.** After such a crash, the first writes wait for a few more syncs.

**Tests.** `a_small_volume_stays_within_its_room_after_a_crash_before_a_removal` in `crates/sdk/tests/volume/space.rs`.

**What its tester tried.** Owners were killed at random 236 times, with standbys taking over and nodes paused, on disks of 23 and 50 MiB that were close to the manual's room. None of 20,000 acked writes was lost, and no write found the disk full. The kills were not aimed at the moment before a removal.
