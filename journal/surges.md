# A surge

## The problem

In `surge-beside-readers.toml`, 240 of 1,200 programs offer twice what the cell's links carry. Every program's reads then took about 240 ms at the median.
One request says all that a program's earlier ones did, yet each could have 16 under way. So the queue was 16 times as long as it needed to be.

## Options

| Option | Result |
|---|---|
| The agent holds a program's newest request while its answers are late, and drops the others (2c5444de) | Not timed. It broke the relay's contract that every envelope gets one answer, on which three of its tests and the benchmark's thin driver rest. An agent cannot know that one request covers another. |
| Always one request under way | An earlier trial raised a hot volume's median from 3.0 to 4.3 ms. |
| One request under way while the last timed answer was late (chosen) | See below. |

An answer is late if it took 7 ms longer than the quickest of its kind, or half as long again. Answers that ack a write have their own quickest time, or slow disks would always look like a queue.
That time is never raised, since a long surge would otherwise come to pass for calm. The cost is that a busy volume stays at one request if its cell has become slower for good.

The rule goes by the last answer, and not by the age of the oldest request. Otherwise one stalled link would hold back the later requests, which go round it today.

## The gain

The two commits ran in turn on a machine of 32 cores, with modelled hosts' disks. Its host withheld 1 to 15 s of processor time from each minute.

| Three runs of each, ms | Before | After |
|---|---|---|
| The surge: the reads' median. Its bound is 25. | 240, 261, 239 | 15, 11, 15 |
| The reads' p99. Its bound is 150. | 840, 934, 885 | 58, 48, 58 |
| The median of the surge's own writes | 233, 244, 237 | 23, 17, 25 |
| Four volumes with 5,000 writes a second each: the median | 1.8, 1.8, 1.8 | 1.7, 2.1, 1.7 |
| `lossy-host.toml`: the p99. Its bound is 250. | 189, 191, 185 | 211, 203, 251 |

**The lossy host paid for it, and missed its bound once.** A lost request made the next answer look late. The program then had one request under way, and no later one to cover its next loss.
So only a request's own answer is now timed. In two runs of a development build on another machine, the lossy host's p99 was then 182 and 177 ms. The surge's reads had a median of 17 and 16, and a p99 of 59 and 55.

With `scripts/bench-loss`, which drops 1% of the real packets between agents and gateways, 50,000 writes a second had a p99 of 13.6, 14.8 and 13.1 ms before, and 13.2, 13.1 and 13.1 after. The target is 25.

## What is left

The queue still holds one request for each surging program, so neighbours wait for that: 240 requests are 21 ms on these links. A program that does not use the SDK is not slowed at all.
So [a flooded cell](bugs/V81-a-flooded-cell-slows-its-neighbours.md) of 2,000 such programs still slows the others that share its gateway's thread.
