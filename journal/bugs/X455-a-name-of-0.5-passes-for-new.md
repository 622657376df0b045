# A name that 0.5 created passes for new in another directory, until it boots

Status: fixed
Found by: the tester of the redesign of `--new` and of pending floors

**How it showed.** Both commands exited 0, as they do in 0.5. So it is in a cell below level 6.

**Cause.** That release sends one entry, whether or not its command then finishes.

**Why it stayed in 0.6.** The earlier fix of N03 refused such a name, and with it the retry of a command that was cut off, which is promised. Nothing in the cell tells the two apart.

**Fix.** A retry now has [a ticket](../request-ids.md), so `Create` can refuse a record that has none.

A cell below level 7 cannot do so, and since release 0.8 the tools create no tagged name there. That costs a mesh of 0.6 its `--new` until its nodes are upgraded.

**Tests.** `a_name_that_was_entered_with_no_ticket_is_not_new`, and `a_cell_that_cannot_prove_a_tagged_name_new_creates_none_until_its_upgrade`.

**What the tester of its fix in 0.8 tried.** Only read; no cell below level 7 was run. The tools of 0.7 refuse a new signing key with a clear message, and today's tools sign with a key of 0.7.
