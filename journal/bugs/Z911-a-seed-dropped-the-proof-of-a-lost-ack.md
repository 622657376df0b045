# A seed dropped the proof of a lost ack

Status: fixed
Found by: a tester of the core, who read where seeds and recoveries meet

**How it showed.** A disk with one copy was refused with `mesh_behind`, on the word of [a log with only a header](Z591-a-replaced-owner-leaves-no-proof.md). The same disk was seeded, and booted with a deleted key back. The store then deleted that log.

**Cause.** A store's scan kept nothing of a log until its first whole record, so such a log proved nothing. Nor did a store read any checkpoint's header, which a boot on its own disk does.

**Fix.** A store shows its witness all that a boot would: records, the header of a log with no record, and each checkpoint's header. One function does that for the freeze, for the file that it names to a boot, and for the files that it keeps as proof.
A boot opens a disputed header of either kind. As on its own disk, a log with only a header proves the last write and not the claim.

**What was not chosen.** `volume seed` could check the disk against the head too. That would miss a seed that comes before the recovery, and the store's check covers both.

**Test.** `a_log_with_only_a_header_proves_a_loss_even_in_one_zone` and `so_does_the_header_of_a_checkpoint`, in the simulator.

**Cost.** One small read for each checkpoint when a store opens a volume.

**What its tester tried.** Its script passes. No other route was tried.
