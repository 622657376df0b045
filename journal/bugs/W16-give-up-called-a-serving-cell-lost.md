# `cell give-up --lost` accepted a cell that served

Status: fixed
Found by: the tester of volumes and several cells

**How it showed.** A colleague recovered a cell from another directory. Giving it up as lost exited 0, and so did a revocation, which missed it.

**Cause.** The check asked only the identity on file, and took its silence for the cell's. Each command had its own reading of silence.

**Fix.** One function classes a cell, as [its own page](../a-cells-standing.md) tells. Four more ways past the same guard were closed with it:

- A cell whose nodes reported a majority, but whose review timed out, passed for lost.
- A `gone-` file skipped every check, though the cell still had its charter.
- A retired cell that did not answer passed for empty, though a recovery may have brought a volume back. It must now show the very rows that were saved.
- The checks came only before the question, which can stand for hours.

**Test.** `a_cell_that_a_colleague_has_recovered_is_not_given_up_as_lost`, in `crates/cli/tests/cluster/recovery/copies/second_cell.rs`, and the first three in `crates/cli/tests/cluster/placement/giving_up.rs`. The second check after the question has none, since it needs a terminal.

**Cost.** A host that falsely reports a majority holds the command up until its seat is taken out of the config.

**A cell that was recovered wholly onto machines which this config lacks** could not be seen in 0.7. Now `--lost` [asks the gateways](../signs-of-life.md), through which that cell's programs reach it, and exits 3 if one says that it serves.
The test is `nor_is_one_that_serves_on_seats_which_only_the_gateways_know`. If the config lists no gateway that reaches it, the operator's word still stands.

**What its tester tried.** The first script passes. A dry run of `give-up --lost` still accepts a cell whose nodes were stopped cleanly beside their keepers; that was seen once and not followed up.

**What the tester of its fix in 0.8 tried.** With wrong addresses in the config, real gateways of 0.6 and of 0.7 each kept a serving cell from being given up. Once the cell was dead, it was given up at once.
