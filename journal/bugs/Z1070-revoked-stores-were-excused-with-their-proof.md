# Revoked stores were excused from vouching, though they had the proof

Status: fixed
Found by: a tester of the core, in the fix of [Z914](Z914-a-host-gone-in-each-zone-stopped-a-recovered-volume.md)

**How it showed.** A recovery lost a deletion that two homes had taken. Both were revoked because their secrets had leaked, and their stores still ran. The third home booted, and the key was back. Release 0.7 refuses that boot.

**Cause.** The boot took a revocation for the operator's word that a disk is gone. The successor refuses a revoked store every reading, so the store never froze, and showed no proof.

**Fix.** No member is excused. The rule, and its byte in a store's news, are removed.

| Weighed and not built | Why not |
|---|---|
| Only a revoked host that does not answer is excused | A host that has been broken into is often switched off, with its proof. |
| A flag of the order says that the disk is gone | It is the sound remedy, but changes orders, the cell's state, moves and charters. That was too much to test before this release. |

**Test.** `revoked_homes_are_not_excused_from_vouching_for_a_recovered_head`, on real processes.

**Cost.** Z914 is open again, as in release 0.7.

**What its tester tried.** The first script was run with the revocations given during the outage and after the recovery, and the old state booted in neither.
