# An append that is taken back still ends a successor that has no notice of the log's end

Status: open

Found by: the tester of the fixes to takeovers. It is what J26 leaves, and release 0.5 has it.

**How it shows.** The successor's next write ends `io`, and nothing is lost. It takes an old instance of 0.5, a closed `Owner`, an unlocked log, or 256 logs.

**Cause.** Only the old instance knows how much of the log the head covers.

**Test.** `known_issue_a_predecessor_that_has_closed_may_take_back_an_append` in `crates/sdk/tests/bare/repairs.rs`.

**Rejected.** Checking less without a notice, which was J29.
