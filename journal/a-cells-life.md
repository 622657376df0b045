# A cell's life

With ten cells, nothing rebalanced, a drained cell got every new volume, and removing one took edits by hand. One dead cell emptied
`events` and `volume list`. This page is how rules 9 and 15 to 20 of [the model](many-cells-model.md) were built.

## Where the leaving order lives

Foundings and recoveries must carry it, as they carry floors. But a charter's floors, a cell's view and a batch of volumes are frozen types.

| Option | Verdict |
|---|---|
| A set in level 5's state, with its own request, files and charter field | It would repeat every path that floors take, and bugs have been found in each of those |
| A program floor of 0, like a cell's record of another | Floors of 0 follow no founding |
| **Its own order, `CellLeaves`, which `FloorLevels` lists as a reserved program at 1** | Chosen. Filing, passing on and recovering needed no new code. The spelling is known only to `leavers.rs`. |

A leaving cell sets its own limit on records to 0, so every path that asks for room is closed at no cost to a write. Two paths ask for none, and are
refused by name: an entry that is about to leave, and a move of a volume that never booted.

The simulator retires a cell in the usual chaos while moves to it keep coming (`lab/sim/src/tests/retirement.rs`). With the refusal planted out, it finds a stranded volume.
A longer run passed 1,301 seeds and then failed. The retired cell held only a tombstone, which a later order by name was copying out, and the check took that for a moving volume. It now allows for tombstones.

## Moving 40,000 volumes

- **By id.** No one register has every name. An order by id passes over a volume that is not live, where an order by name is refused whole. Otherwise one
  program that destroys its volume would fail a drain.
- **Checks once for each pair of cells,** which [proved wrong](bugs/W18-a-rebalance-ignored-a-later-cordon-or-floor.md). `order move` checks the destination before each order, and inspects every volume afterwards.
- **No file of progress.** A rerun lists the cells again. The register is corrected at the end from the old cells' redirects, so that covers a run that was killed too.
  Taking the plan's word for it would be wrong for a volume that was passed over.
- **One volume first.** A volume in transit is out of service, and the old cell may have no route to the new one. So the first order between two cells takes the smallest
  group, and each waits for the last to arrive.
- **Live volumes are counted as rows change.** Anyone may ask a node, so a pass over two million rows for each `status` would hold up writes.

## What it measured

The target was 5,000 volumes a second, with no failed write, and the others' p99 within 1.25 times. **The last was missed.**
[The figures](earlier-figures.md#moving-volumes-between-cells) are from c28e22ff. The driver's eleventh cell is founded before the run, and its fleet has 2,000 hosts.

| Run | `fleet_late_p99_ms` | Withheld by the host | The others' p99 in ms, before and during: rebalance, drain, retire |
|---|---|---|---|
| 1 | 5.2 | 294 s | 6.7 to 6.6, 6.4 to 10.7, 6.8 to 18.7 |
| 2 | 1.1 | 3 s | 2.9 to 4.9, 3.4 to 4.7, 3.7 to 6.7 |
| 3 | 1.6 | 8 s | 3.1 to 4.2, 4.6 to 5.4, 4.5 to 7.9 |

The moves themselves kept to about 9,700 a second, of the default `--rate` of 10,000. Listing and the register took the other one to two seconds.

We suspected the tool's threads, the pages of 2,048 rows and the batches of 512. So a trial (5e3e1c2c) gave the tool and the fleet cores of their own, and varied the rest within one run.
The fleet was 1.1 ms late, the host withheld 1.8 s, and no write failed.

| Command | Rows a page | Volumes an order | `--rate` | Moved a second | The others' p99 in ms, before and during |
|---|---|---|---|---|---|
| `rebalance` | 2,048 | 512 | 10,000 | 6,459 | 3.2 to 7.5 |
| `drain` | 2,048 | 512 | 10,000 | 6,926 | 4.2 to 6.2 |
| | **512** | **512** | **7,500** | 5,746 | 5.9 to 6.3 |
| | 512 | 250 | 7,500 | 5,921 | 4.3 to 6.6 |
| | 512 | 125 | 7,500 | 5,411 | 5.4 to 5.5 |
| | 1,024 | 216 | 6,500 | 5,327 | 4.8 to 5.5 |
| | 2,048 | 512 | 6,500 | 5,230 | 4.8 to 5.4 |

The row in bold became the default. The lower rate seems to help, and the sizes cannot be told apart, because of something that we had not suspected. Every fourth half-second had a p99 of 8 to 14 ms, and the rest 3.4 to 5.6.
Those were [the agents' probes](bugs/T31-agents-probe-in-step.md), which come in calm spells too.

### Two costs that the benchmark hid

- **A drain ran at 2,080 a second if the cell's first seat did not lead,** as after any rollout. The tool stayed with the first seat that answered, a follower passes on eight reviews a second, and each order takes two.
  In a fresh cell the first seat leads, so only a walk through the manual showed it. Each order now goes first to the seat that led at the last review.
- **The new cell's leader checked each batch about 14 times,** by a count in the code: twice its own copy, and three times each follower's. It now remembers the last. That was not timed alone.

Orders of 512, 256 and 128 volumes were tried again (b8caeb16), on three cells with a debug build and a busy machine. A rebalance raised the others' p99 1.62, 1.85 and 1.76 times, and a drain 1.55, 1.54 and 1.74. So 512 stays.

This is a9d112e2, with scattered probes and a `--rate` of 7,500. The six commands ran in turn on one mesh, and each moved 36,363 or 36,364 volumes. No write failed. The fleet was 0.8 ms late, and the host withheld 52 s.

| Command | Moved a second | The others' p99 in ms, before and during | As a multiple (target 1.25) |
|---|---|---|---|
| `rebalance` | 5,336, **4,930**, 5,087 | 3.6 to 8.1, 6.9 to 9.2, 5.9 to 8.3 | **2.27, 1.32, 1.41** |
| `drain` twice, then `retire` | 5,641, 5,463, **4,782** | 4.7 to 7.5, 6.5 to 8.4, 7.9 to 8.9 | **1.57, 1.30**, 1.13 |

**The p99 is missed, and by more than these multiples say,** since it never came back to the first calm's 3.6 ms. The cause was not found. Moved volumes go on making their first handshakes for minutes,
and the machine had 23 cores busy on average.

Over two seconds of each command go to listing and the register. So the default rate is now 9,000, and the benchmark's gateways have cores of their own.

## Giving a cell up

An idle program learns of a move only from the old cell ([L71](bugs/L71-an-idle-program-is-stranded-by-a-drained-cell.md)). The redirect keeps the counter at which the
volume left, so a higher one shows that its program has followed. A stopped program looks like an idle one, which is why the operator can overrule that check.
No cell knows which manifest a host has. The command reads the directories that it is given, and otherwise asks.

## Dead cells and dark seats

A list gives a silent cell one second, and three more for any of its nodes to claim a majority. Only then does it get the whole timeout. A wrong guess costs an exit 3.

`status` and `recover` stop waiting for a seat once most voters have answered and all of them call it down. It still gets as long again as they took, and 900 ms ([R82](bugs/R82-status-gave-up-on-a-cut-off-node.md)),
since it may run and be cut off. A seat that its peers vouch for is waited for as before: otherwise a slow link to the workstation would make a healthy cell look degraded.

A seat that is named with `--without` may have the only true log ([A05](bugs/A05-an-honest-log-is-left-out.md)). It gets 500 ms more than the others if most seats have
offered logs, and the old 5 s if not. If it answers later, the guided recovery drafts again.

## Rolling a release

A cell's view shows security versions, but no image. So a rollout cannot tell from the cells what is done, and keeps an empty file for each seat. A seat is marked only after the
canary's watch, or a rerun would skip that.

## Wrong guesses

- I had `order move` follow missed moves first, as `manifest program` now does. It then moved a volume out of a cell that the operator had not known it to be in. Two
  tests said so, and it fails and corrects the register as before.
- One early run on three cells showed no rise in the others' p99, from baselines of 6 to 15 ms. I took the target for met, and measured ten cells too late to work on it.
- The driver first counted as "others" the volumes that an earlier command had moved. Their first writes take a handshake however late they come, which
  inflated the baseline. It now counts only volumes that never move.
