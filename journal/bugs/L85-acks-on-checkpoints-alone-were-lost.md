# A recovery took an old log, though the node had acked writes on its new disk

Status: fixed, and [the record of disks has since been deleted](../marks.md), with this bug's test

Found by: a tester, by reading

**How it showed.** Two of three nodes were moved from read-only disks to disks of 200 KiB, and acked three wrong guesses at a PIN. After a
power cut, `--start recover` refused the old disks and took the new ones. After one more reboot it took the old ones too. The plan gave no
warning, the volume's true disk was refused with `mesh_behind`, and a backup of the locked account booted with three attempts.

**Cause.** A node with no room for a segment writes one checkpoint after another, and each releases its votes. The record of disks assumed
that a node acks nothing before it has a segment. On seeing a directory with none, it forgot the move.

**Fix.** A move stays on record while the new directory has a checkpoint that it did not come with. That directory is taken, and earlier ones
stay refused. If it also has checkpoints that it came with, it is refused until those are moved out: the new one may be torn.

**Test.** `a_checkpoint_alone_in_the_new_directory_keeps_the_old_one_refused`, in `crates/ops/src/data_dir.rs`.

**Cost.** The supervisor cannot tell a torn checkpoint from a whole one. After a power cut in the middle of a move, the operator must take the
torn file out before the old disk is accepted. The manual has the step.

**Rejected.** Holding votes until a segment exists. A later run deletes that segment before it makes its own, so acks could still rest on a
lone checkpoint, and nodes of 0.3 would not hold theirs. Also rejected: counting a checkpoint as a finished move. A torn one would
then have the only true log called out of date.
