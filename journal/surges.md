# A surge

## The problem

In `surge-beside-readers.toml`, 240 of 1,200 programs offer twice what the cell's links carry. Every program's reads then took 141 ms at the median, and 586 at the 99th percentile.
One request says all that a program's earlier ones did, yet each could have 16 under way. So the queue was 16 times as long as it needed to be.

## Options

| Option | Result |
|---|---|
| The agent holds a program's newest request while its answers are late, and drops the others (2c5444de) | Not timed. It broke the relay's contract that every envelope gets one answer, on which three of its tests and the benchmark's thin driver rest. An agent cannot know that one request covers another. |
| Always one request under way | An earlier trial raised a hot volume's median from 3.0 to 4.3 ms. |
| One request under way while the last timed answer was late (chosen) | FIGURES |

An answer is late if it took 7 ms longer than the quickest of its kind, or half as long again. Answers that ack a write have their own quickest time, or slow disks would always look like a queue.
That time is never raised, since a long surge would otherwise come to pass for calm. The cost is that a busy volume stays at one request if its cell has become slower for good.

The rule goes by the last answer, and not by the age of the oldest request. Otherwise one stalled link would hold back the later requests, which go round it today.

## What is left

The queue still holds one request for each surging program, so neighbours wait for that: 240 requests are 21 ms on these links. A program that does not use the SDK is not slowed at all.
So [a flooded cell](bugs/V81-a-flooded-cell-slows-its-neighbours.md) of 2,000 such programs still slows the others that share its gateway's thread.
