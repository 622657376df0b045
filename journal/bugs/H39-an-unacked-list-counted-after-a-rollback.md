# The list of a state that was never acked counted after a rollback to 0.3

Status: fixed

Found by: a tester of the fixes to the SDK. It came from the lists of F07, and was never released.

**How it showed.** A state that retired a file never landed. After a launch of 0.3, that file was no longer checked, so a write was acked after its deletion.

**Cause.** A list counted unless it was in a recorded gap, and 0.3 records none.

**Fix.** A list counts only with proof of its ack: a head, now or at a recorded claim, from its state to the end of its instance's window. No other instance
has those counters. So a missing record now leaves a file checked.

**Test.** `the_list_of_a_state_that_never_landed_does_not_count_where_no_gap_was_recorded` in `crates/sdk/tests/bare/writes.rs`.

**Cost.** A list's name has one more number. No release has the earlier form.

**Rejected.** Writing the list after the ack, which a successor that has already booted would not see.
