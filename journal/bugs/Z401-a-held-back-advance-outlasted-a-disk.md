# A held-back advance outlasted a disk, and lost the volume

Status: fixed
Found by: a tester of hostile hosts, and a review that found the route through a spare

**How it showed.** A hostile host got a receipt from one other zone, and held the advance back. That zone's disk was replaced by the runbook, with three copies counted
before and after. The host then emptied its store and let the advance land. No store had the head, so every boot ended `stale`.

**Cause.** The count asked only who held the head. A receipt stays usable until the head passes its record, and an empty disk cannot know which it gave.

**Fix.** Each store keeps a history of since when it has had each volume's files, and `volume copies` lists a volume until the old receipts are void. A planned
replacement copies the stopped store's directory. [When a volume has healed](../when-a-volume-has-healed.md) has the rule, and what it cannot see.

**Test.** The three tests in `copies/healing.rs`, those of `history.rs` and `history_file.rs`, and the model `held_advance.rs` with six planted bugs.

**Cost.** After a lost disk, each volume of the group needs one launch or 16,384 writes before `--fewer-than 3` passes. A store has one more file and thread, one append
for each claim, and at most one more sync a second. Tools send a new kind of message.

**What failed.** The history was at first kept open for writing, so a store's disk could not be remounted read-only.
An empty disk that first sees the present epoch is no proof of a loss. A new volume's third store, and a drain's new host, often read the head only after
the claim.

**What its tester tried.** Files removed under a running store, with and without a kill or restart, and a wholly lost directory were all listed. The volume was still lost after a count had passed by three routes (Z574, Z575, Z576), and the count also reports losses that never happened (Z570).
