# A first write cuts off an owner's proof before it has made its own

Status: fixed
Found by: the fixer of [Z851](Z851-a-first-write-removed-the-inherited-proof.md)

**How it shows.** With one copy, a launch's first write first cuts the old log back to its last acked write, and removes logs that were never acked. Unless the earlier owner had closed, those held the proof of the last ack. If the launch dies
before its new log is there, and a recovery loses just that ack before another launch has idled, the volume boots without it.

**Cause.** Tidying comes first, because the rule for room counts the zeros at a log's end as free.

**Fix.** Tidying never takes the last proof. A log is cut after its proof, as a close does. If only records that were never acked prove the ack, the first write leaves a log with only a header before it tidies.
That log now stays on a volume that is too full for a checkpoint too, as long as deletions keep their way out. With less room than that, one block cannot serve both the proof and the deletion, and the limits say so.

**Tests.** `an_owners_proof_outlasts_a_crash_in_the_next_launchs_first_write` and `so_does_the_proof_in_a_write_that_was_never_acked`. Both fail without the fix.

**Cost.** With one copy, two more syncs before the first write of a launch whose predecessor died in mid-write. Other launches pay nothing.

**Rejected.** Tidying after the first record needs a second order of work for full disks. Always leaving that log would cost every launch the two syncs.

**What its tester tried.** The directory was copied at each visible step of a first write, after an idle proof and after an unacked write, on roomy and nearly full disks, and each copy was booted after a recovery that lost the last ack. All gave `mesh_behind`, where release 0.7 boots, but for an unacked write on a disk with no free block, which is the stated limit.
