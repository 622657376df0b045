# An older program's boot over its key's share left no event

Status: fixed
Found by: a tester of the fixes to elections

**How it showed.** A program of 0.3 whose limited key had used its share ended with `cell_full`, and `events` did not show it. The share
for boots is new at level 4, so no release had this bug.

**Cause.** The event came from the answer to a request for room, which only newer programs send.

**Fix.** A refused hello now counts as answered `cell_full` (`state/mod.rs`). That answer never leaves the node, and the welcome goes as
before. A newer program's request then amounts to the same event, which is recorded once.

**Test.** `a_hello_that_is_over_its_keys_share_leaves_one_event` in `crates/mesh/tests/cell/limited_keys.rs`.

**Cost.** None in formats.
