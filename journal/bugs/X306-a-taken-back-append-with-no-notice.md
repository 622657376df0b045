# An append that is taken back still ends a successor that has no notice of the log's end

Status: fixed, for a predecessor of release 0.7 or later

Found by: the tester of the fixes to takeovers. It is what J26 leaves, and release 0.5 has it.

**How it shows.** The successor's next write ends `io`, and nothing is lost. It takes an old instance of 0.5, a closed `Owner`, an unlocked log, or 256 logs.

**Cause.** Only the old instance knows how much of the log the head covers.

**What was fixed.** A successor looked for the notice of its own head, so it found none once another launch had written. It now looks under the head on which the log's maker was fenced, which
the record of gaps gives. `a_predecessor_may_take_back_an_append_though_other_launches_have_written_since` tests that.

**Test of the rest.** `known_issue_a_predecessor_that_has_closed_may_take_back_an_append` in `crates/sdk/tests/bare/repairs.rs`.

**Rejected.** Checking less without a notice, which was J29. Replacing each log that its maker still holds by a copy: the fenced instance cuts its log just after the claim, so the copy must come before
the loader, in every round. That needs room and time which a takeover in 0.5 did not. More notices: each call of the kernel goes through all of them.

**Since release 0.7.** The notices are gone. Each open file has a lock that says how much [the writer that hashes](../bare-writer.md) can no longer take back. The test is `a_predecessor_may_take_back_what_the_head_lacks` in `crates/sdk/tests/bare/repairs.rs`.
