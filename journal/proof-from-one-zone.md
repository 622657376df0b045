# One zone's proof of lost writes

## The problem

A boot after a recovery [needs two whole zones with no proof](lost-writes-among-spares.md). If only one zone still had the lost writes, the volume booted beside its frozen store, which [then deleted the proof](bugs/Z420-one-zones-proof-was-only-a-vote.md).

## The rule

A log that opens with the volume's key counts, whoever holds it. The boot feeds it to the same witness as its own disk, and raises the alarm only if a head that it reads afterwards is still behind. So neither a forged record nor one that was never acked stops a boot.

| Question | Chosen | Instead of |
|---|---|---|
| How does the boot learn which log to read? | The frozen store sends `Located` unasked, which a program of 0.7 ignores. | A new request. A store of 0.7 would hang up on it, and so take back its word that it is frozen. |
| How long does the boot wait? | Two seconds for every store to speak, and a quarter of a second more for each MiB of a log that is arriving, up to 80 MiB. None of that counts towards its timeout. | Waiting for every store, which would stop every boot after the loss of a zone. A fixed time would let a large record outlast it. |
| Which boots wait? | Only those on a recovered head. | All, which would let one hostile store slow every takeover. |

## Keeping the proof

The volume can still go on without that store, if it is away or the operator stops it. The head then passes its logs.

| Option | Against |
|---|---|
| The store stays frozen for good | It needs a marker on the disk, and rules for when rot has forged the evidence. A mistake leaves the volume at two copies until the operator steps in. |
| It renames a log when it would delete it | After a restart it no longer knows that it was frozen. |
| **It gives the log a second name as soon as it knows** | A log that only rot made look like a proof is kept too, which takes room until the volume is retired. |

A store that was away throughout never sees the head behind its files. It still finds the proof if it fetches the first log after the next claim, since that log's header says which counters were skipped.
If a checkpoint has replaced that log by then, nothing tells lost writes from a plain lag, and the proof goes.
