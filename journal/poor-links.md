# Poor links and slow leaders

## The problem

A dead node cost a write nothing, and a node that half worked cost a great deal. With one link to the leader cut, a
follower went on acking old volumes, so relays kept it, but it could finish no boot. A leader whose links slowed little
by little never missed 100 ms of heartbeats, so it stayed, every boot failed, and `status` showed the sound nodes as down.
A node's host can do either on purpose. We wanted this promise: while some majority is well and connected, and the
relays reach one of them, the rest can do no more harm than by stopping.

Two things follow from the hostile host. A bad link has two ends, so it can never be a reason to replace a leader: a
hostile follower would cut its link to each leader in turn. And no decision may rest with the troubled node, whose clock
and links are its host's.

## The designs

The simulator keeps a majority well, troubles the rest, and watches programs that boot and write. A case is broken if a
call fails or waits over 50 ms, or a boot takes over 1 s. The rivals are in the commit "Build the rival designs for poor
links, to compare them". Hops took 0.5 ms and syncs 1 ms, and relays reached one well node or all of them.

| Design | Cuts: broken of 190 | Creeping delays: of 100 | Random hostile hosts: of 200 | Longest wait | Longest boot |
|---|---|---|---|---|---|
| Nothing for a cut link | 20 | 4 | 5 | Never ends | Never ends |
| A voter that is behind stops serving | 24 | 6 | 6 | Never ends | Never ends |
| Raft's messages go round through a third voter | 10 | 0 | 2 | 147 ms | Never ends |
| **Voters fetch committed entries from any peer, and submit through all** | 0 | 0 | 0 | 15 ms | 456 ms |

Handing work on cannot keep the promise, since the one well node that the relays reach may be the one that is behind. A
detour must first learn that the link is poor, which takes over 100 ms, and the leader chooses it, which a hostile leader
can put off. It also helps nobody when the leader has told one voter of a commit and died. Fetching has no route to
choose: the voter that suffers asks, by its own clock, and asks the next peer 4 ms later.

| How a leader is judged, with fetching in place | Cuts | Creeping | Hostile | Longest boot |
|---|---|---|---|---|
| By silence, as before | 37 | 10 | 4 | Never ends |
| By its link's round trip, beside a majority's | 13 | 1 | 1 | Over 1 s |
| By racing its commits with empty rounds | 0 | 0 | 0 | 537 ms |
| **By both** | 0 | 0 | 0 | 456 ms |

Links alone miss a leader that answers quickly and commits nothing, because it lacks a majority or a disk. Races alone
are enough for boots. Round trips stay because they replace a slow leader in an idle cell, and `status` needs them anyway.
The race is PBFT's view-change timer, with the peers' own rounds in place of a timeout, so it needs no tuning for slow
disks or far zones.

raft-rs did not stand in the way. A fetched entry is taken only in the term of the sender's last applied entry, so the
step is an append that this term's leader could have sent, and no rule of Raft changed.

## What else a hostile host could do

| Attack | Defence | How we know that it matters |
|---|---|---|
| The leader answers a claim, and its links go before anyone else hears of the commit. The first write waits for an election. | A claim is answered once a majority has applied it. That adds one or two hops to a boot. | Random cases never showed it. A scripted one fails without the defence. |
| With a fast clock, it campaigns all the time. Voters stand aside for it again and again, or elect it again. | A candidate is stood aside for once, is passed over after a vote that came to nothing, and goes last if it was replaced for being slow. | Random cases never showed it, until the host also woke its node more often: a node takes only 20 ms at a poll. Then 2 of 24 scripted cases stopped boots for good. |
| It keeps pre-votes for a later term, and unseats the winner with them. | No pre-vote is granted just after a vote, and a voter first takes up the candidate's term. | By reading |
| The leader closes its client port, and so blocks the order that revokes its machine. | Followers pass orders on. | By reading |
| The leader cuts one link, and has a spare replace the sound voter beyond it. | A majority must agree that it cannot reach the voter. | By reading |

## Elections with no fault

`scenarios::swaps` had once found no leader just after the cell was healthy. It passed 28 times of 28 on a busy machine.
Six copies at once on two cores failed 8 times of 36, and a trace showed why. The test's proxies carry every link, and
when they were off the CPU for 100 ms, every follower saw silence and the leader heard no majority, so it stepped down.
That happened 491 times. `status` then took the election for a closed cell.

A stall that all share is now no reason for an election: silence counts only while the other voters are heard, and a
deaf leader waits a second, since its followers now see that for themselves. `status` waits out an election. The
unchanged test then passed 36 times of 36 in the same way.

Elections while a cell fills had another cause. Imports load the leader most, so a machine that is short of CPU takes it
off the core for 100 to 500 ms at a time, whichever node it is. Filling 2,000,000 records showed none on four cores. With
two whole cells on one core, release 0.2 began 5 to 17 terms, and our first version 29 to 48, since it notices a slow
leader sooner. A leader that has just imported records now gets half a second longer. Only an operator's order brings
records, so a hostile host cannot earn that. In a fill of 600,000 on that core, 12 terms became 2. The elections that were
[seen on separate machines](large-cells.md) left no trace, so that they had one of these two causes is inferred.

## What went wrong on the way

- At first a voter with no leader went on ignoring one that a majority doubted. A voter that had missed a change of voters
  counted two removed members' doubts, and stayed deaf for ever. An ordinary seed found it. It now needs grounds of its own.
- We expected the waits of up to 300 ms, when relays also reached the troubled nodes, to be the cell's. They were a lone
  agent's, which had spent its eight hedges on boots. With a limitless budget the longest was 41 ms. So the case
  was first checked only through a gateway. When the lone agent was put back, the relays' later changes had cured that, but one
  pattern still cost 93 ms. A leader that lost its majority answered the claims that it was holding, and the new owner's
  first read waited for the election. It now redirects them. The longest wait of 1,624 such cases was then 32 ms.

## Results

In the simulator no call failed:

| Cases | Relays reach | Longest wait | Longest boot |
|---|---|---|---|
| All 7,680 patterns of cuts among five voters, apart from renumberings | One well node, or all the well ones | 16 ms | 403 ms |
| 2,000 creeping delays | The same, or through a gateway every node | 39 ms | 676 ms |

With real processes, `workloads/peer-links.toml` ran at a quarter of Keyhold's load on an idle 32-core machine, three
times each, before these changes and the relays' (708996c) and after (c7909d0). No write failed.

| | Before | After |
|---|---|---|
| Boots, p99 | 1,917 to 1,921 ms | 383 to 569 ms, and 741 at most |
| Longest wait of a write | 404 to 601 ms, spent waiting for a voter that was behind | 231 to 445 ms, spent in a late thread of the benchmark's own fleet |
| Of that, inside the cell | | Under 4 ms |

So that run cannot show the 50 ms. Each fault was also run alone at a fiftieth of the load, on a machine with a load
average of 60. The longest waits were 32 to 54 ms, but 103 ms with two nodes delayed by 100 ms, and the longest boot took 278 ms.

On separate machines at full load, with a steady p99 of 15 to 20 ms and steady longest waits of 30 to 50, no call failed and
the longest boot took 367 ms. Steady writes were as quick as with release 0.2. Cuts of single links and between zones,
and throttles, kept the p99 within 1.25 times the steady one. A slow leader raised it 1.4 to 1.7 times. Two nodes that
were cut off together, on and off, gave waits of up to 152 ms. A hedge from one can land on the other, and both went on
serving for 100 ms. A voter that hears only a minority now stops after 40 ms. On one busy machine that cut the longest
failover from between 62 and 101 ms to between 36 and 55, in three runs each. It has not been measured on separate machines.

## What is not covered

[Newcomers](newcomers.md) closes three holes that this design first had: restarts, snapshots and busy leaders.
[Forged answers](forged-answers.md) closes a fourth.

- The owner of a volume that is frozen for another's claim waits for an election, as it would if the leader stopped.
- Below level 3 none of this applies, and a leader that is heard but cannot hear is replaced after 1 s.
