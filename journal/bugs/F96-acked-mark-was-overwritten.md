# A retired file's acked mark was overwritten

Status: fixed

Found by: a tester of the fixes to the SDK, by reading.

**How it showed.** An acked state retired a file, and a state that never landed retired it again. A later launch opened the
file, the first instance removed it, and that launch's write failed with `io`.

**Cause.** Each retirement replaced the mark of F07.

**Fix.** A mark is replaced only if its state is in a gap, and so will never be acked. Since then, a list for each state has
taken the marks' place (F07), and none replaces another.

**Test.** `a_state_that_never_lands_does_not_take_the_mark_of_one_that_was_acked` in `crates/sdk/tests/bare/writes.rs`.

**Cost.** See F07.
