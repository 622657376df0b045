# A spill or a merge removed its sound inputs for a damaged output

Status: fixed
Found by: a tester of segments, and a reviewer for merges

**How it showed.** A new segment was damaged while its spill went on, or while its merge waited for an ack. The logs or the older segments were removed, and the next boot was `corrupt`. A healing in the middle of a spill trusted the finished segments too.

**Cause.** A segment was checked once, when it was written. The removal came any time later.

**Fix.** A new segment keeps its recipe, and a spill its table, until a check just before the removal has passed. One that fails is made again, byte for byte, and written over the damaged file. [The journal](../the-last-sound-copy.md) has the options.

**Tests.** `it_is_made_again_before_they_are_removed`, with the planted bug `NewSegmentsNeedNoProof`, and `a_healing_in_the_middle_of_a_first_spill_writes_its_finished_segments_again`

**Cost.** One `statx` for each new segment, and a frozen table stays in memory for one more ack. `DiskOp` has a new variant, `Mend`.

**What failed.** The spill's check first shared the merges' lane. Two tests showed that writes then waited for a slow merge.

**What its tester tried.** With the mesh paused, about 140 new segments were overwritten, cut or deleted under random puts and deletes, some of them during a close. Every boot afterwards had every value.
