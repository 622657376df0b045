# The simulator, and what it found

## The problem

The dangerous states of this system last a few milliseconds: the joint phase of a swap, a move between its two commits, a recovered cell whose state is still in one
node's memory. Tests with real processes reach a handful of them a minute, and cannot replay one. So the mesh and the SDK are state machines, and a simulator drives them.

## Choices

| Question | Chosen | Why |
|---|---|---|
| Check only the history, or look inside too? | Both | An early ack shows in a history only if the power then fails at the right moment. Counting synced logs at each answer catches it in the first seed |
| Every fault in every seed, or a few? | Each kind with an even chance | One harsh fault hides the others: a cell that is down reaches little else |
| Real handshakes? | No: sessions come straight from the cell's secret, and launch keys are signed once and shared between seeds | A handshake costs about a millisecond, and a seed launches dozens of programs. Founding and recovery do check real signatures |
| When may a cell stay closed? | Only if a live member's own log names voters of which half are dead | A rule of "the simulator killed too many" cannot be stated once seats, spares and clones change who votes |
| How is the mesh kept from causing that itself? | In half of the seeds only a minority is ever dead, and closing is a failure | The rule above would excuse a mesh that voted in the dead. This is how fault 2 first showed |

Only the chosen side of each was built.

## Faults in the product

All were in membership, and all cost availability, in fault 3 for good. No seed showed a lost write, a stale answer or a reused counter that was the product's doing.

| # | How often | Fault | Mended in |
|---|---|---|---|
| 1 | 1 seed in 1,000 | After a floor was raised, the best set of voters could keep none of the live ones. The leader waited for an heir in that set, and so never swapped again, not even to fill a dead seat | 6bae0eb: the others go first |
| 2 | 1 in 30,000; 1 in 450 once looked for | A learner was evicted, admitted again and made a voter, and then obeyed a dismissal from its first admission. With two others down, that closed the cell for good | fb04733: a dismissal names the admission that it ends |
| 3 | About 1 in 140,000 | An order for fewer voters must keep a seat in each zone, and so could pick the dead as a majority. The cell closed. If those members had never written a log, no recovery could count a majority either | d00326f: shrink only onto healthy voters |
| 4 | 1 in 200,000 | The mend of 3 tested only the cheapest set. With every voter below the floor, that set could hold a dead one for ever while a healthy set existed | 44c727b |

Faults 1, 3 and 4 each have a scripted test that fails without the mend. Fault 2 taught the most: its first symptom needed two more failures on top. A check on the cause
itself, that no voter is ever dismissed, made it 70 times as common, and so put it within the seeds that the tests run.

The model found a fault in a test. The planted "no fence" bug let a stranger advance the head but kept the rule that counters rise, so it could never fire:
a claim's jump already puts every counter of the old owner below the head. The jump is a second fence.

One finding is no fault but belongs in the runbook. For a moment after a recovery only the keeper holds the state. If it dies then, the new identity has too few logs,
and the owner must recover its parent again at a higher generation. The simulator strikes there on purpose, and 8% of seeds do this.

## False alarms

Each of these was a check that was wrong, and was corrected rather than dropped.

| The check said | The truth |
|---|---|
| A volume does not boot | The simulated owner had pinned a cell that never held it. It now pins the cell that the volume was last seen in, or left for |
| An honest disk was refused | The host had put another volume's files on an empty volume's disk, which boots on anything. Foreign disks now come only after a first write |
| An acked write was lost in a recovery | The owner had signed a plan that both read a lying disk and lacked an honest one. That is outside what the signers vouch for. It shows how the vouching goes wrong in practice: a host hides one log of the latest identity, and the owner falls back to its parent, whose logs are partly deleted |
| A cell closed with only a minority down | A joiner had died and was promoted before the leader could hear of it, and then another node failed. A cell now counts as whole only when every broken link has been reported |
| A live majority elected nobody | One of it was a founder below the floor, which is never given the secret. Or only a spare had heard that a swap was over. Or the live voter was behind a swap whose new voters had died |
| A cell failed with a minority out | An order for fewer voters was still pending, so it was no minority |

## The runs of a million seeds

| Commit | Failed | Of those |
|---|---|---|
| 59b2f86 | 28 | Six unrecoverable cells and at least one closed cell from fault 3; the rest were put down to the false alarms above, from reading most of their logs |
| 7fa96c6 | 11 | Five from fault 4, and six false alarms |
| dfd06a0 | 0 | |
| 7568367 | 0 | After the last change to elections |

Before the first, 30,000 seeds had run clean. Each run took about 10 core-hours, or 40 ms a seed.

The last played 28 billion events and 181 million calls, in 36 simulated days. It reached:

| Hard state | Seeds |
|---|---:|
| A new leader took over | 729,583 |
| A request reached a deposed leader that still thought it led | 58,315 |
| A member fell so far behind that it was sent a snapshot | 315,572 |
| A node died with unsynced records | 224,830 |
| The leader died in the joint phase of a swap | 18,503 |
| Another member died in the joint phase of a swap | 34,676 |
| A replaced member woke and was dismissed | 274,128 |
| A node's clone was admitted | 59,013 |
| A spare seat took a vote | 139,195 |
| A voter stopped under a permit | 107,873 |
| An order changed the seats or the number of voters | 324,502 |
| An order raised a floor | 116,863 |
| A cell had to serve with a minority of its voters out for good | 496,662 |
| A cell lost its majority for good | 214,312 |
| A request reached such a cell | 70,900 |
| A survivor halted on the roots' order | 186,252 |
| A cell was recovered | 242,454 |
| A recovered cell was recovered again | 99,169 |
| A recovery started from the joint phase of a swap | 14,493 |
| A recovery did without some voter's log | 120,324 |
| A recovery was shown cut or missing logs | 60,533 |
| A recovery died before it served, and was made again from the old logs | 76,353 |
| A lying disk left too few logs to vouch for, so a cell stayed closed | 6,973 |
| A volume was served by a cell that it had moved to | 141,460 |
| A volume moved more than once | 65,049 |
| A node died while a move was under way | 40,336 |
| A running owner was acked in two cells | 119,931 |
| A volume was destroyed | 68,775 |
| An instance was fenced | 424,492 |
| A claim lost a race | 384,594 |
| Two instances ran in one directory | 571,143 |
| A boot refused an old or damaged disk | 331,856 |
| A program's host lost power during a write | 89,675 |
| A volume made a checkpoint | 652,944 |
| A write was reported as in doubt | 617,026 |
| A host answered a request with an old reply | 206,228 |

The model of one volume has 3,094,081 states. The history checker reads fifteen million lines in about 35 s and 1.2 GiB.

## Does it notice what nobody planted?

The planted bugs were known when the checks were written, and each falls within the first seven seeds. So six other lines were broken on purpose, one at a time,
against the 2,000 seeds of the tests.

| Break | Seeds that failed |
|---|---:|
| A recovery ignores a log's uncommitted tail | 1,989 |
| A checkpoint deletes old files before its ack | 385 |
| A node deletes its predecessors' logs at once | 80 |
| A replayed import is accepted | 12 |
| A recovery needs no majority of logs | 0, then 3 |
| A leader answers for another term's entry at the same index | 0, then 1 |

The first of the two misses needed hosts that withhold logs, and the second needed nodes that take long bursts of input between polls. Both were added in 7fa96c6.
One in 2,000 is thin: after a change to the mesh, run tens of thousands of seeds and not just the tests.

## A million seeds with stolen keys

At "Say what is known of the misaimed strikes", 7 of 1,000,020 seeds failed, and none of 42,000 shrunk ones. None lost a write or gave a program a wrong answer.

In seed 598414 an order was carried out, and a repeat of it was then refused for its retired key. A used number is now reported first.

In the other six a stolen signing key halted one node: 314721, 327603, 558775, 702815, 871387 and 925084. [That was mended later](bugs/A39-a-signing-key-halts-a-linked-node.md). We read four of them, and in each the node had no vote and an old view.
One was a lagging spare, whose voters had been replaced. Three had not joined, and the last heartbeats that they had from most peers showed no state. Each therefore took the cell's majority for restarted.
Counting silent peers as members would mend only two of the four. The next thing to try is a roll call before the node obeys.

## The runs for release 0.4

| Seeds | Code | Failed |
|---|---|---|
| 1,000,000 from 40,000,000, and 40,000 shrunk | Six commits from 6e06c27 to ff6f9486 | Four: two false alarms ([K20](bugs/K20-the-simulator-doubted-a-logged-ack.md), [K21](bugs/K21-the-simulator-struck-a-cell-that-had-not-healed.md)), a fault of a fix (J85), and one of release 0.2's rules (K22) |
| 220,000 from 60,000,000, and 8,800 shrunk | 468fedda | None |
| 1,030,000 from 60,220,000, and 41,200 shrunk | f09f300b and e623328c | None |
| 100,000 from 70,000,000, and 5,000 shrunk | 78f988af, with the joiners' fixes (M01, M02), and so the release's simulated rules | None |
| 400,000 from 71,000,000, and 20,000 shrunk | With the elections' fix (M03) too | One, 71304601, so that fix was undone |

K22 is open, so about one seed in 500,000 may still fail with "a move never finished". All 25 large models of quorum writes passed at 468fedda. They were not run again after M01 to M03, which changed only evictions, dismissals and timers.
The ten long tests of progress passed with all three, and were not run again once M03's was undone.
