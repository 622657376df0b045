# `order list` was silently empty while a node of 0.2 remained

Status: fixed

Found by: the review of release 0.3, by trying the upgrade

**How it showed.** Straight after a retirement it printed an empty table, which is the first thing read after a key leaks.

**Cause.** A cell keeps its orders only from level 3, and the command did not compare the list with the next number.

**Fix.** It says which numbers the cell has no record of, whether they predate that level or the last 256. `--json` has
`unlisted`.

**Test.** `a_cell_of_0_2_says_that_it_lists_no_orders_and_is_sent_no_move_that_it_cannot_check`.

**Cost.** None.
