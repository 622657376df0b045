# One host's stream of newcomers kept every spare from taking over

Status: fixed
Found by: a tester of the core

**How it showed.** The host of a dead voter let one launch after another be admitted, and none catch up. The spare had not taken over
after 20 s. No data was lost.

**Cause.** A change of voters waited while any joiner was young and not ready. Only the age of a ready joiner ended that wait, and a
spare is no joiner. Orders that change the voters could be held up in the same way.

**Fix.** The leader waits for joiners for at most 250 ms from when it could first have made a change, whatever that is (`reconciler.rs`).

**Test.** `a_host_that_launches_nodes_without_end_keeps_no_spare_from_its_dead_voters_vote` in `crates/mesh/tests/cell/newcomers.rs`.

**Cost.** None in formats. A joiner that is ready more than 250 ms after the first needs a change of its own.
