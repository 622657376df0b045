# A name that 0.5 created passes for new in another directory, until it boots

Status: fixed from level 7
Found by: the tester of the redesign of `--new` and of pending floors

**How it showed.** Both commands exited 0, as they do in 0.5. So it is in a cell below level 6.

**Cause.** That release sends one entry, whether or not its command then finishes.

**Why it stayed in 0.6.** The earlier fix of N03 refused such a name, and with it the retry of a command that was cut off, which is promised. Nothing in the cell tells the two apart.

**Fix.** A retry now has [a ticket](../request-ids.md), so `Create` can refuse a record that has none.

**Tests.** `a_name_that_was_entered_with_no_ticket_is_not_new`, and `limit_below_level_7_a_name_with_no_ticket_is_new_to_another_directory`.
