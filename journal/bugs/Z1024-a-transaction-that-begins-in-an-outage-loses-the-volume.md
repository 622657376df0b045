# A long transaction that begins in an outage of the cell loses the volume

Status: fixed, and never released
Found by: a tester of [pulses](../pulses.md)

**How it shows.** The cell is down for 21 s, an idle owner begins a transaction of 15 s, and the cell comes back. A standby takes over, and the transaction ends
`fenced`. Nothing that was acked is lost.

**Cause.** The unanswered reading marked the mesh as silent, which stops the beats. Only the volume could clear that mark, and the transaction held it.

**Fix.** The volume repeats that word at each of its ticks, and it lapses at the third beat after the last. It does so only once in each silence
([Z1130](Z1130-a-busy-owner-cut-off-from-its-cell-keeps-its-standby-out.md)).

**Test.** `an_owner_beats_in_a_transaction_that_began_while_the_mesh_was_silent`, in the simulator.

**Cost.** An owner that is cut off from the mesh is not replaced until its long transaction has ended.

**What its tester tried.** A transaction of 15 s that began in an outage of 22 s kept its volume, and so did transactions of 0.45 s in a row. But an owner that runs transactions of 0.8 s in a row, and is cut off from its cell, now keeps its standby out (Z1130).
