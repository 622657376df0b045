# A boot on a sound mirror that lags can end `stale` at once

Status: fixed with [H46](H46-a-lagging-copy-fenced-a-bare-owner.md), which has the tests. A copy that stands still for the first 1.5 s is still `stale`, for the reason at the end. The tests below went in 0.5.

Found by: testers of takeovers, who saw it in about half of their boots on such a mirror.

**How it shows.** A mirror follows a busy owner in passes. A boot on it ends `stale` long before its timeout, though a later pass would have let it boot.
The owner is not fenced, and nothing is lost.

**Cause.** A boot waits for a copy only while that grows and the head has moved. It gives up after three looks without growth, which take about a second.
Between two passes, a sound mirror looks like a copy that has stopped for good.

**Test.** `known_issue_a_boot_waits_for_the_next_pass_of_a_sound_copy_that_lags`, in `crates/sdk/tests/volume/takeovers.rs`, is expected to fail.
`a_copy_that_stands_still_through_a_boots_first_looks_is_stale_and_fences_nobody` shows that the owner goes on.

**Built, and taken out.** `has_pauses_left` in `takeover.rs` also held while `waited < patience`, so a boot whose head had moved waited out its timeout.
The test above then passed, as did the simulator's suite, 17 tests of clones and takeovers on real processes, and the SDK's, but for the one that expects `stale` there.

It failed on two counts. Every rolled-back disk beside a busy owner was refused only after the timeout, so `clones_on_an_old_copy_leave_a_busy_owner_alone`
took over a minute in place of 3 s. And it only moves the limit: passes that are more than a timeout apart still end `stale`. It also changes a rule that the
simulator runs, so it needs the long runs again before a release.

**Why no wait ends it.** Until its next pass, the mirror holds the same bytes as a copy that has stopped for good, and the mesh gives the same answers. So a boot
that ever refuses the one refuses the other if its pass comes later. `stale` is true of the disk at that moment: it lacks an acked write.
