# A write that outruns its claim

## The problem

A voter accepts a write even if it has yet to hear of the claim behind it, so that a slow log delays no write. If hosts
then cut the claim from every log that had it, a recovery keeps the write from that voter's tip. But a tip is only a
ballot, a counter and a digest. The record had the security version and the program of the claim before, or none. So an
older release, or another program, could claim what the newer one wrote. If the lost entry was an import from a cell of
a later generation, nobody could claim at all.

The model of quorum writes checked that such a write survives, and not what guards it. With a check of the guards, it
finds the fault after a claim and after an import.

## Options

These were weighed by reasoning. Only the last was built.

| Option | Against |
|---|---|
| A voter waits for the claim before it votes | The coordinator does not know each claim's index, so every round would wait for the log. A voter that is cut off from the leader would ack nothing. |
| A recovery locks such a volume until the operator decides | The operator cannot know the version either, and an honest host's log would no longer be enough. |
| Every round carries every owner's guards | About 20 more bytes on the 60 of each write, to every voter, for ever. |
| Guards go only to a voter that may lack a claim (chosen) | Two forms of a round |

A state machine knows the index of the last entry that began any ballot. Heartbeats say how far each voter has applied.
A round carries guards to a voter that is behind that index, which is for about one heartbeat after each boot. The voter
looks at its own index first, and logs only the guards of ballots that it has not heard of. With no boots, a round is
byte for byte what it was.

The generation needed no new data. A log's summary now counts its tips' generation, so the successor's is above it. The
roots sign that, so the volume can also move on.

## What is left

A cell below level 3 keeps no guards. A floor or a revocation that every log has lost is a matter for
[the charter](recovery.md).
