# A flooded cell, or a large move, slows the other cells

Status: open
Found by: `cargo bench --bench many_cells`, at a9d112e2

**How it shows.** While one of ten cells is flooded, the others' p99 goes from 1.8 ms to between 8 and 11, and their median grows by half. During a rebalance or a drain it goes from 3.6 ms to between 7.5 and 9.2.
The targets are 1.2 and 1.25 times. No write fails. [The page on relays](../relays-and-cells.md) and [that on a cell's life](../a-cells-life.md) have the runs.

**Cause.** Not traced. The flood puts 110,000 requests a second through each gateway, which has one thread for all cells. A beat of its own for the busiest cell gained nothing clear.

**Test.** None, since no test asserts a time.
