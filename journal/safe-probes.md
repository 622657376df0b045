# Probes that are safe to obey

The manual offered `/readyz` for pacing a rollout. A script that restarted the next node as soon as it passed closed the cell,
and the closed cell then said that it "resumes by itself".

| Rollout | Rounds before the cell closed, at 7d0a667 | After the change |
|---|---|---|
| Three voters, one at a time, by `/readyz` | 3 | None in 200 |
| The same, with 20 ms between nodes | 1 | None in 40 |
| Five voters, two at a time, by `failures_tolerated` | 1 | None in 100 |

## Three separate faults

1. **Joint consensus.** A joiner called itself a voter once it had applied the start of its swap. The old voters' majority was still needed, and the dead node was one of them.
2. **The end of a swap is not known everywhere at once.** If the leader has applied it and is then stopped, the others are still in the joint configuration.
3. **Reports were stale.** A node refreshed its gauges every 50 ms, and counts a silent peer for 300 ms. A script that stops a node and asks at once hears of the cell as it was.

For the first two, a voter counts only if it has applied the same sets of voters as the reporter, and has seen its own swap complete. The margin is the smaller of the two sets'.

| Option for the third | Verdict |
|---|---|
| Refresh more often | Narrows the window. A machine that loses power closes no link, so 300 ms remain. |
| Pass only after some seconds of health | Slows each round, and does nothing for a question asked just after a stop. |
| Tell operators to use permits alone | Orchestrators use readiness anyway, and a permit needs the signing key. |
| Put each probe through the log | Exact, but lets anyone who can scrape cause writes, and needs the leader. |
| **A roll call: count only peers that echo a number sent after the question** | Chosen. It is two fields in the heartbeat, any node can do it, and heartbeats stay 4 ms apart however many ask. |

A round of the first rollout still takes at most 0.15 s.

## What readiness means

"This node has its place" is not enough. A restarted spare has its place at once, even while a voter is down, and the rollout goes on to a second voter.
So a node is ready only if the cell can also lose a voter. The cost is that both survivors of three are unready while they serve; relays never routed by this probe.

## Liveness

A core that stalled for 30 s failed `/livez`. Nodes apply the same entries and log at the same moments, so they tend to stall together, and a restart of all three turns a stall into a key ceremony.
A stuck core cannot tell whether the others are well. So a voter never fails the probe, and an alert asks a person instead. A spare takes a stuck voter's seat in any case.

## What remains

A node with no state cannot know who votes. It calls the cell closed only when too few of the configured seats are left to make a majority, since a false "closed" invites a recovery beside a live cell.
Otherwise it says that no majority is in reach, and what follows in either case.
