# A recovery carried out a `cell retire` that had been refused

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** The command was given with a retired key, and exited 1. The cell's next recovery made it leave for good.

**Cause.** It filed the order for every cell by itself, and nothing took that back.

**Fix.** It files the order as floors do, so a refusal removes it. `status` and `order reconcile` now call it a retirement.

**Test.** `a_refused_retirement_leaves_nothing_pending`.

**Cost.** None.

**What the tester of the latest fix tried, before any later mending.** Its script passes, and the changes were read. No variation was run.
