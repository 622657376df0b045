# Signs of life beyond the listed nodes

## The problem

`status`, `recover` and `cell give-up --lost` judged a silent cell by the nodes in the config. Five bugs came of what those cannot know: a parked member with no node ([Y60](bugs/Y60-give-up-called-a-parked-cell-lost.md),
[X462](bugs/X462-status-blamed-restarts-beside-parked-voters.md)), and seats that the config lacks ([W16](bugs/W16-give-up-called-a-serving-cell-lost.md), [K03](bugs/K03-verdicts-counted-only-the-configs-seats.md),
[K31](bugs/K31-a-halt-took-no-news-for-good-news.md)). Their proofs that no fix exists held only for those nodes. The keepers know the first, and the gateways the second.

Both signs are a host's word, and only ever make a tool claim less. A host that lies is taken out of the config, as a node's host already was. No rule of the cell changes.

## A parked member

| Option | Verdict |
|---|---|
| Refuse wherever a connection is refused, unless a flag is given | Every dead cell on live machines would need the flag, so it would always be given. |
| The keeper's host takes the client port while no node runs | The next node, even of 0.7, could not bind it. Relays would no longer be refused at once. |
| A port of its own | Every config would need a new address, and an old config would lack it. |
| **It answers on the client address over UDP, only while it holds a member** | Chosen. It needs no setting. The enclave still has no port. |

The answer is no longer than the question. A firewall that drops UDP hides it, and then adds 0.6 s to each probe of a stopped node by `status`, and 2 s to `--lost`.

## Seats that the config lacks

| Option | Verdict |
|---|---|
| **Ask the gateways whether they reach a node that serves** | Chosen. The runbook gives them each new seat before it is added, and they already tell every agent. |
| A quorum of root holders notes each added seat | It would close the rest. But then no dead machine could be replaced without a meeting of the offline holders, and a cell would run for days with no margin. One more failure then needs a recovery, which is the riskiest step there is. The bug needs an old config, every listed node removed or cut off, no gateway, and holders who sign against the tool's warning. Nor would it help `status` or a halt, which no holder takes part in. |

A gateway must keep saying so for 5 s, since it may not yet have seen the nodes stop. One that says no costs a round trip, and a dark one 1 s.

## Losses that stay, and why

| Loss | Why no fix was made |
|---|---|
| Accepted damage beside a disk that is away | The tools cannot tell that disk from a lost one. But its node no longer deletes the log: after a plan that lacked a voter's log, a node keeps each log of an earlier identity that the plan did not read. That costs the room of one log. The test is `the_node_of_a_disk_that_stayed_away_keeps_its_log_as_evidence`. |
| `order resend --delivered` | It is used when the new cell's logs have lost the arrival, and so every write since. No cell has a later head. Taking one from a disk would let the host choose it. |
| `--never-in-lost-cells` | Only the lost cell knew. Without the flag, no lost move could be restored in a mesh that has ever lost a cell. |
| `--check-later` | The flag's whole use is to ack before the segments are read. Segments never change, so the stale copy's file still mends the new one, and the loss needs that copy to be thrown away early. |
| A compromised cell has the stores delete a volume | Reasoned, and not run. Stores could ask for the program's or the operator's own word. But a store that was down then would keep a destroyed volume for good, and the cell has another way: it names an old state as the newest head, a launch writes on that, and the stores drop the true files as replaced. Stores must follow the cell's head, since nothing else says which fork was acked. |
