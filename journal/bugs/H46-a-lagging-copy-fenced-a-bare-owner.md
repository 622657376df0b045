# A bare boot on a lagging, incomplete copy fenced its owner

Status: fixed, at the cost of a lesser bug that is open

Found by: a tester of the fixes to the SDK.

**How it showed.** A mirror ran 100 ms behind, and never had the data file. Each boot on it fenced the owner and ended `corrupt`.

**Cause.** A look that ended `stale` counted towards a fence. The key-value loader has replayed the whole disk by then, but the bare API says
it from the names alone. Release 0.3 has the same rule. By reading, its pause of 100 ms before each look hid that at so short a lag, and H37 dropped the pause
for a disk that has just been ahead.

**Fix.** The caller tells `Claimant::judge` whether its check was whole. On the bare API, only a verified state is.

**Test.** `a_copy_that_lags_and_lacks_a_file_that_the_loader_needs_fences_nobody`, in `crates/sdk/tests/bare/boots.rs`.

**Cost, and still open.** A bare boot on a whole copy that stays more than about 100 ms behind a busy owner ends `unavailable`. Release 0.3 fenced the owner
and booted. `known_issue_a_takeover_ends_on_a_whole_copy_that_always_lags` is expected to fail.

**Rejected.** Bringing the pause back, which leaves the fence at any longer lag.

**Not tried.** Pausing for longer after each `stale` look, until the copy has reached the head that was read.
