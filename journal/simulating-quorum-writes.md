# Simulating quorum writes

## The problem

The simulator's audit rested on one log: every answer was the record, and so no answer could be older than an earlier one. With quorum writes an owner's
reply carries its request's own counter, an acked write may be in no entry, and any voter answers. Most of the simulator's tests failed, and loosening the old
check until they passed would have left the new protocol almost unchecked. The simulator also imitated the relay, whose hedging is now in the path of every write.

## Choices

| Question | Chosen | Why |
|---|---|---|
| How fresh must an answer be? | A read by anyone but the owner shows every acked write. A refusal shows all that the log was known to hold. Every answer names the latest owner | That is what each caller relies on. An owner knows its own writes |
| How is an ack caught that comes after its successor has started? | For each owner in each cell, the audit keeps the first and last write that any answer or export showed. A later owner's first must not be below an earlier one's last | A check at the time of the request misses it, and it is how a missing freeze shows |
| Whose majority must have synced? | Both each set of the coordinator's voters, and one set of the cell's latest | The first is the rule, and the second is what the rule is for. Only the second sees a coordinator that lags |
| The relay | The real one, as agents and gateways, with real parcels | Hosts still drop, corrupt and misroute frames around it, so no old fault was lost |
| Admission | The node's real quotas, with small limits | They had to be taken out of the code that owns the sockets. One seed in six sheds a request |

Checking the same tokens again took about 60% of a seed's time. Each of the simulator's threads now remembers good signatures. With the relay's events added, a seed
went from 36 ms to about 22 ms.

## What random faults did not reach

Two planted bugs, a floor that never closes and a read that ignores a change of voters, were not caught at first. Both need a voter that serves on while it misses
an entry, which partitions seldom give at the moment of an order. So one fault now cuts a voter off from the leader alone, often just as an order is given.

Reads hid the second bug even then. A read through any other voter folds the tip that the lagging one missed, and its answer comes out fresh. The audit's own reads now all go
to the voter that lags most. The usual seeds still catch it only about once in thousands, so its test draws seeds that do little but change the voters.

A recovery that ignores a tip of a later ballot is out of reach. It needs every log to lack the claim, and the simulated signers refuse such a plan. The model and a scripted
test of the mesh cover it.

## Does it notice what nobody planted?

Eight lines were broken on purpose, one at a time, against the 2,700 seeds of the tests.

| Break | Seeds that failed |
|---|---:|
| A checkpoint leaves out the tips | 220 |
| A recovery takes only one node's tips | 106 |
| A majority of the new voters is enough during a swap | 99 |
| A voter accepts advances for a frozen volume | 31 |
| One voter's report settles a freeze or ends a drain | 29 |
| An advance counts votes from a later rules index | 16 |
| A floor's receipt does not wait for its drain | 6 |
| A swap ends before its drain | 0, then 1 |

The last loses a write only if more goes wrong afterwards. The audit now checks the cause at each change of voters, and one seed in 2,700 is still thin.

## What the seeds found

No seed showed a lost write, a stale answer or a stall that was the product's doing. The model and a reading of the code had found three before the long runs began. These failures were the simulator's own:

| The check said | The truth |
|---|---|
| A cell never became whole | The simulated disk went on reporting that it was full after a snapshot had mended its log |
| A volume did not boot | Each hop from a program to its agent and gateway took as long as one between zones, so five exchanges outlasted a timeout of 300 ms. Those hops are now short |
| A volume was in no cell, or did not boot | A move whose order had no receipt took effect after the check that no move was open. The owner now first gets a receipt for a later order |

## The long runs

Each was `tallyguard sim --seeds` in a release build. A seed took 22 to 28 ms of one core, so a million take about seven core-hours.

| Commit | Seeds | Failed |
|---|---|---:|
| 3307f6c | 0 to 80,000 and 500,000 to 540,000 | 0 |
| 6973688 | 1,000,000 to 1,070,000 and 1,500,000 to 1,570,000 | 0 |
| 18db487 | 2,000,000 to 2,060,000 and 2,500,000 to 2,560,000 | 3 |
| 98d2ca6 | 0 to 1,000,000 | 2 |

Those three are seeds 2059579, 2542067 and 2554615. The owner revoked a machine in every cell, one of which was not yet activated, and that identity signed a receipt which would
have bound nobody had it been abandoned. Such an identity now obeys the order but signs nothing (248d189).

Two seeds of that million stayed open in release 0.2. Neither lost a write or gave a wrong answer. Both stop short of progress after a machine was revoked.

| Seed | What happens |
|---|---|
| 141409 | A move never finishes, although the owner has levelled both cells' floors and revocations, and has ordered it sent again. |
| 291763 | A cell of three cannot be recovered. One seat's machine is revoked, so its log is not used, and a second seat's log counts as missing although its disk is honest. |

The first was the product's fault: a move whose receipt was lost never ended once its volume had moved back. The second was the simulator's, whose operator never copied
logs. With both mended, and the operator's real rules in the simulator, seeds 0 to 1,000,000 passed at cf0be59.
