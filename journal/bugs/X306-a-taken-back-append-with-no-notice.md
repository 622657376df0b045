# An append that is taken back still ends a successor that has no notice of the log's end

Status: partly fixed (a successor now finds the notice after other launches have written)

Found by: the tester of the fixes to takeovers. It is what J26 leaves, and release 0.5 has it.

**How it shows.** The successor's next write ends `io`, and nothing is lost. It takes an old instance of 0.5, a closed `Owner`, an unlocked log, or 256 logs.

**Cause.** Only the old instance knows how much of the log the head covers.

**What was fixed.** A successor looked for the notice of its own head, so it found none once another launch had written. It now looks under the head on which the log's maker was fenced, which
the record of gaps gives. `a_predecessor_may_take_back_an_append_though_other_launches_have_written_since` tests that.

**Test of the rest.** `known_issue_a_predecessor_that_has_closed_may_take_back_an_append` in `crates/sdk/tests/bare/repairs.rs`.

**Rejected.** Checking less without a notice, which was J29. Replacing each log that its maker still holds by a copy: the fenced instance cuts its log just after the claim, so the copy must come before
the loader, in every round. That needs room and time which a takeover in 0.5 did not. More notices: each call of the kernel goes through all of them.
