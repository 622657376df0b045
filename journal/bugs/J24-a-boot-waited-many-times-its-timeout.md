# A boot on a lagging copy waited many times its timeout

Status: closed. Its fix and tests went with [the waits for mirrors](../standbys.md#what-went).

Found by: a tester of the fix of H46, which caused it. No release has it.

**How it showed.** With a timeout of 10 s and a loader that took 0.5 s, a boot on a growing copy that lacked a file ended after 72 s.

**Cause.** Only the pauses counted as waiting, at one tick for each look.

**Fix.** Until the fence, the ticks of a check count too. After it they do not, or one slow load could leave the volume with no owner.

**Test.** `the_time_that_its_checks_take_counts_towards_a_claimants_wait_for_a_copy`, in `crates/sdk/tests/volume/takeovers.rs`. It took 32 timeouts without the fix.
For the bare API, `the_loaders_time_counts_towards_the_wait_for_a_copy_that_lags`, in `crates/sdk/tests/bare/boots.rs`.

**What failed.** Counting ticks alone. A bare boot gets none while its loader runs, so it reads the clock.

**Cost.** A slow loader gets fewer looks at a lagging copy. The boot's 16 attempts still come on top of the timeout.
