# An old clone of a disk is taken after an unfinished return to its twin

Status: fixed, unless no peer witnessed the later writes

Found by: the developer of M41, by reading. It is older than that fix.

**How it shows.** A running node moves from A to B, and is given A again. The power fails before that return is on record. If an older clone of A is then mounted, `--start recover` takes it. It was shown only on
made-up files.

**Cause.** A clone has its twin's id, and a stay does not record the mark. The clone's old segments were not in A when it was handed over, so they pass for new ones.

**Considered.** Refusing every directory with a lower mark. If the node was in fact handed the clone, that refuses the true log, and sends the operator to the stale twin, which is taken in the same way. A fix must keep
the mark with each stay, and tell twins apart after the record settles. Neither was built.

**Fix.** [The record is deleted](../marks.md). A clone is just an old copy, which a plan counts as damaged if another log has a later mark. With
no such mark it cannot be told from an earlier power cut, which is a limit that the signers are shown.

**Test.** `old_clones_of_every_voters_disk_are_shown_up_by_the_spare`, in `crates/cli/tests/cluster/recovery/marks.rs`.

[No rule can expose an end that has no witness](../marks.md#why-an-unwitnessed-end-stays-a-limit), unless the cell gives up outliving a minority.
