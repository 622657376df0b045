# A model of quorum writes

## The problem

With any voter acking, an acked write may be in no log entry at all. Its safety rests on arguments about overlapping majorities: across a freeze, a change of voters,
a floor, a move and a recovery. An abstract model of the first wording of those rules had found six flaws, and random walks had missed two of them. The code then
left that wording in three places: the ballot is (moves, epoch), each voter pushes its own reports where the leader was to gather them, and a coordinator answers
after applying its own submission. So nothing had checked the design that was built, and nothing had checked progress.

## Options

| Option | Outcome |
|---|---|
| Extend the abstract model | Not built. It would check a second description, and two of the three faults below are in code that it would not have had. |
| Search whole nodes, Raft included | Not built. Timers, pulses and elections multiply the states, and the simulator already samples them. |
| The real ledger, coordinator, acceptor, submitter and keeper, over a committed log | Chosen. |
| Stateright for the search | Not used, though the model of the record does use it. Whether a step exists is known only by running it, the tables of past results belong to one thread, as planted bugs do, and the check of progress needs a state's successors. The search that replaces it is 60 lines. |

Three things keep it small:

- **The real code runs once for each distinct input.** Ledgers, coordinators, tips and messages are numbered, and a state is a few of those numbers. That gives 50,000 to 150,000 states a second.
  Values are told apart by their `Debug` text, so a field that the code gains is covered with no change to the model.
- **Applying an entry is not a step.** Each turn of a node begins by applying any number of entries, and of turns that come out the same, only the one that applies fewest is kept.
- **Votes arrive when they decide a round**, in every subset that does. Before that they change nothing.

Crashes need no states of their own. A dead node is one that takes no more steps, so in each state the model asks whether the nodes with work left are a minority while the rest wait.
Recovery is likewise a check on each state: the real keeper runs on every majority's logs, and on each honest holder's log beside any others that hosts have cut.

## What it found

A reading of the code suspected all three. The model showed the first two before they were fixed, and each now has a scripted test in `crates/mesh/tests/cell/lagging.rs` that failed.

| Fault | What followed | Fix |
|---|---|---|
| The keeper folded each log's tips in turn. A tip whose claim the chosen log lacked left a record with no owner, and a higher tip of that ballot then counted as past. | An acked write was lost though one holder was honest, which is what signers are told is enough. | It folds only each volume's highest tip. |
| A voter that had applied a freeze, but not its end, refused the same owner. One refusal sent the write through the log and into a new round. | While that voter heard its peers and not the leader, the write was tried for ever, beside a willing majority. | A round says which freezes its coordinator has seen settled, and voters overlook those. That later let most votes skip the records altogether. |
| A receipt fell back on its entry's outcome once a later order had replaced it in the state. | An order that failed while a floor was closing got a signed receipt for success. The model has no such overlap of orders. | The outcome is kept as soon as it is known. |

The reading also found that nothing asserted that counters rise. The ledger now does, at its one place of writing. Answers leave by one function. A round's ack asserts its majority,
and now also requires that the record it sends is the tip that was stored, or is in the log: an import that raised the generation in mid-round could have made them differ.

## Does it notice?

The six flaws, a head with no round and a claim with no jump are planted bugs, and a test requires each to be caught for its own reason. The head with no round had been planted
above the coordinator, and was moved into it. Twelve more faults were put in by hand, one at a time:

| Fault | Caught as |
|---|---|
| The ballot leaves out the number of moves | A lost write |
| Votes count whatever their rules index; a swap ends before its drain; a majority of the new voters is enough | A lost write |
| A voter accepts a frozen ballot, or a past one; a report carries no tip | A lost write, or service after a fence |
| A floor's receipt does not wait for the drain; an import ignores floors | A retired instance's write lands |
| Requests held behind a freeze never resume | Stuck |
| A coordinator acks on a frozen volume | **Missed at first.** Voters' refusals cover it, except when a claim settles under a second freeze. |
| A voter drops a tip whose ballot it has not applied | **Missed at first.** No scenario swept during a new owner's write. |

Two scenarios were added, and catch those. An exhaustive search is exhaustive only within its scenario, so a new rule needs the same treatment.

## Sizes

The tests search 20 scenarios, with 7.4 million states in all, in two minutes of one core. These were searched once, in release builds of 22c5ed7 and the hour after it: 236 million states, with no violation.
A cell has three voters unless the row says otherwise, and a swap adds a learner.

| Scenario | States | CPU seconds |
|---|---|---|
| A write, a freeze that thaws, and a swap | 80,187,803 | 1,178 |
| A read at a leaving voter, a swap, and a destroy in its joint phase | 32,633,559 | 377 |
| The same with a floor | 31,429,051 | 354 |
| Two writes, a move away and back, and a sweep | 26,377,614 | 200 |
| A write, a swap and a head | 19,493,611 | 381 |
| A write, then a claim, during a swap | 8,147,121 | 131 |
| A write, a swap, and then a floor | 7,031,846 | 105 |
| A write, a boot and a floor; the same with a revocation | 4,637,777 each | 40 |
| Five voters, a write and a claim | 4,615,461 | 66 |
| A revocation and a move, with a write in each cell | 4,228,617 | 29 |
| Ten others, among them two claimants, a takeover by fence, and a move between cells of three | 12,331,067 | 98 |

Four were too large, and were stopped after 1,100 to 1,500 s with no violation. Three had a swap beside a claim, a floor, or a read and a destroy, each free to come at any point.
The fourth had a write, and a floor in the joint phase.
Every order of the voters' reports is a different log, and a lagging node keeps them all apart. The rows above fix part of the order in their place.

All 21 large scenarios were searched again after the near majority and the tips' own thread were added: 240 million states, with no violation. A second reading of those two changes against the rules found no fault either.
Six scenarios of a *busy* cell came later, in which every round goes first to a majority and acks may use kept records. They have 1.5 million states.

## What it leaves out

- Raft itself, snapshots and elections, and the member's holding of a vote until its sync. The simulator and the benchmark's audit cover those.
- A second volume, and so the paging of reports and drains.
- A second change of voters, and whatever follows a recovery.
- The SDK. Programs are scripts of calls, which may be duplicated, hedged and reordered.
