# An old clone of a disk is taken after an unfinished return to its twin

Status: open

Found by: the developer of M41, by reading. It is older than that fix.

**How it shows.** A running node moves from A to B, and is given A again. The power fails before that return is on record. If an older clone of A is then mounted, `--start recover` takes it. It was shown only on
made-up files.

**Cause.** A clone has its twin's id, and a stay does not record the mark. The clone's old segments were not in A when it was handed over, so they pass for new ones.

**Considered.** Refusing every directory with a lower mark. If the node was in fact handed the clone, that refuses the true log, and sends the operator to the stale twin, which is taken in the same way. A fix must keep
the mark with each stay, and tell twins apart after the record settles. Neither was built.

**Test.** `known_issue_an_old_clone_is_refused_after_an_unfinished_return_to_its_twin`, in `crates/ops/src/data_dir.rs`, is expected to fail.
