# An order that landed was reported as refused

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** One host's unsigned refusal ended `order retire` with exit 1, and the host delivered the order later.
A repeated `order submit` exited 1, "out of sequence", for a volume that it had destroyed, and deleted the order's note.

**Cause.** Any seat's `Refused` chose the exit code. `submit` took the receipt for a used number as the order's outcome.

**Fix.** Every order goes through `deciding::decide`. Once it has been sent, only a receipt refuses it, and any other end
is exit 3. A majority's unsigned refusal only ends the wait early. A used number is looked up in the cell's signed list of
orders: carried out is exit 0, refused or void is 1, and forgotten is 3. The note stays until the fate is known.

**Tests.** In `crates/cli/tests/cluster/middleman/verdicts.rs`,
`no_unsigned_refusal_makes_an_order_that_was_sent_count_as_refused`,
`a_repeated_submit_says_what_became_of_the_order_itself` and `an_order_that_the_cell_has_forgotten_is_not_called_refused`.

**Cost.** An order to a cell that awaits its activation, or whose level is too low for it, exits 3 and not 1. That is
true: a host could deliver it afterwards.
