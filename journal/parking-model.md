# Modelling a node that ends or parks

A majority that restarts at once closes its cell until the root keys have signed twice. The plan is that a stopping node
either *ends*, by sealing a file that names its log's end, or *parks*, by leaving a baton with a keeper on its machine. The
first model of that had rounds, Raft and roll calls, but no end files and no recovery. Those are where a fork would come
from: a parked majority can resume after a successor has opened.

## The model

`lab/models/tests/parking/ends.rs` has four members on three seats, and one log with a write, a change of voters and a
second write. At any step a node may be killed, end, or park. Hosts replay batons, keep end files and ask an empty clone
of a keeper. A plan may be made at any step, from any set of logs. The old cell never hears of it, and votes outlive
their voters. The one check is that the old cell never acks an entry that its successor lacks.

With one parking there are 6,838,696 states and no violation. Logs never diverge in it, since `raft.rs` covers that, and
a roll call always succeeds, which only gives the hosts more.

| Planted bug | What it shows |
|---|---|
| `PlanCountsSeats` | An end file of a seat's earlier member must not count for its later one. |
| `EndNamesNoLog` | The file must name the log's end, or an old copy passes with it. |
| `EndedNodeGoesOn` | The gate closes before the file is written. |
| `FallsBackOnItsEnd` | A node that has sent its baton must not write its end file too, even if the sending seemed to fail. |
| `KeeperKeepsTheBaton`, `KeeperKeepsTheEnd` | A keeper gives out one of the two. |
| `KeeperForgetsTheHop` | It must remember the hop after it has given out the end, or the host replays the baton. |
| `EmptyKeeperIsProof` | The keeper that was asked may be a clone. |
| `SignersVouchForTheNodeAlone` | A dead node may have a live baton. |
| `NodeIsKilledBeforeItsKeeper` | See below. |

## What it added to the design

The design had signers vouch that a seat's node and keeper "died before its log was read". That is not enough. If the node is
killed first, its supervisor starts another launch, which can take the baton before the keeper dies. So the keeper must die
first, and then every launch on that machine. A power cycle does both.

`KeeperForgetsTheHop` is easy to write by accident, by dropping a member's whole entry along with its baton.
