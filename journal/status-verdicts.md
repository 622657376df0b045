# When `status` may say that a cell is closed

## The problem

People answer "closed" with restarts and a recovery, which close a cell that was not. We polled `status` through the recovery
of 3,000,000 records on real processes. For the six seconds of `recover apply` it said "CLOSED: no majority is in reach", and
that only a recovery opens the cell. Reading and scripted runs found more.

| When | It said | Why | It now says |
|---|---|---|---|
| The mesh directory names the old identity, during `apply` or on a second laptop | Closed | No node of that identity answers. | Opening, or superseded |
| The bootstrap node merges the logs' tips | A majority has restarted | No founder has any state yet. | Opening |
| Founders sync their first snapshot | The disks have stalled | That takes over a second. | Opening |
| The operator is cut off together with a minority | Closed | The nodes that answer hear no majority. | Out of reach, unless the others' machines refuse the connection |
| One node says that a majority has restarted, and the cell has a leader | The alert for a closed cell | It took any one node's word. | Nothing |
| A stall of 30 s hits founders, or a new voter | `/livez` asks for a restart | Their state is "joining" until every voter has the state. | Nothing |

## Options

A new condition on the wire would have been the plainest, but release 0.2's tools could not decode it. "Awaiting activation"
is already true of every one of those founders, so they report that, and only the tool's word for it is new.

A founder cannot tell a bootstrap node that is busy from one that has died, since a busy one drops its links too. So it
says that it is opening in both cases, and the advice is to run `apply` again, which names the cause.

## A verdict that rests on a proof

The table above came from reading the nodes' own word ever more finely. Three more bugs followed in that mechanism
([K03](bugs/K03-verdicts-counted-only-the-configs-seats.md), [K10](bugs/K10-slow-disks-made-status-say-closed.md),
[K31](bugs/K31-a-halt-took-no-news-for-good-news.md)). A node's word cannot tell a slow disk from a hung one, and no view says which set a
voter is in during a change. So we replaced the mechanism: the cell proves that it serves, and the absence of a proof is only that.

| Proof | For | Against |
|---|---|---|
| The challenge that manifests already use (`Inspect`). **Chosen.** | A lookup round and a log entry, so it shows a majority and their disks. Only an activated identity signs it. Release 0.4 answers it. | It takes about two writes' time, and a leader. |
| `Review` | One entry, and a signed view | An identity that awaits its activation signs it too. |
| A new request that any voter answers | No leader | A cell of 0.4 could not answer, so the old guesses would have stayed. |

Deleted: the watch on `hung` disks, the count of voters that still write, the second look at a minority, the wait for an election, and the
outvoting of a node that claims to be open.

Without a proof, each seat's report falls in one class, and `CLOSED` needs all but one of the listed seats to say that they run no member
that could serve. We first counted a refused connection as a dead node, as 0.4 did. But a firewall refuses too, and then a cut-off
minority closes a serving cell. So two killed nodes of three now give `NO PROOF`. Restarted seats beside refusing ones still
report `majority_restarted`, and the reason names that second condition.

### Results

Real processes, four writers, and every `fdatasync` of the first launches delayed with `strace`. Both tools watched the same cell at once.
Each row sums a run on nodes of 0.4 and one on new nodes. No write failed, with a timeout of 120 s.

| Syncs | Voters | 0.4 said `CLOSED` | Now `CLOSED` | Now `NO PROOF` | Slowest answer now | Slowest write |
|---|---|---|---|---|---|---|
| 600 ms | Three, steady | 0 of 366 | 0 of 35 | 0 | 4.5 s | 2.4 s |
| 600 ms | Five, one killed again whenever it is back | 100 of 329 | 0 of 99 | 0 | 27.9 s | 5.0 s |
| 3 s | Three, steady | 0 of 179 | 0 of 16 | 0 | 23.8 s | 54.1 s |
| 3 s | Five, one killed, and not back within 280 s | 2 of 122 | 0 of 80 | 78 | 30.4 s | 85.1 s |

In the last row writes take longer than the tool's 30 s, so there is no proof in time, and it says to restart no node.

### Costs, and a wrong guess

We expected less code, and got more: about 850 lines for `status`, from 726. The guesses that went were short. The wait for the proof and
the report of each seat are new, and the weighing of the nodes' views stays, since margins and bad links have no signed source.

Each `status` adds an entry to the log, and a cell with no leader gives no proof though its running programs are served.

We first waited the whole 30 s in every case. One frozen cell then hid the status of all others for that long, and a test of moves lost a
write by waiting for it. So without `--timeout` the wait is 5 s while no node claims a majority. The wait also ends at once when the seats
show that no answer can come, as after a power cut.
