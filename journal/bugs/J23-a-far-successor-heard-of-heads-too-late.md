# A key-value successor with slow replies never booted beside a busy owner

Status: fixed

Found by: a tester of the fix of H31. It is in release 0.3.

**How it showed.** The owner's logs lasted 0.1 s, and the successor's replies took 0.2 s. 6 boots of 6 ended `unavailable`. Nothing was lost.

**Cause.** Each head's files had gone before the boot heard of that head, so no look verified anything, and it never fenced.

**Fix.** If the head is not found and the files prove later acks, the boot replays the disk to its own end. A sound replay counts towards a fence, as it
already did on a copy that lags. No claim rests on it. All 6 boots succeed, in 1.4 to 2 s.

**Tests.** `a_claimant_wins_though_each_heads_files_have_gone_before_it_hears_of_that_head` and `damaged_files_that_are_past_every_head_fence_nobody`, in
`crates/sdk/tests/volume/takeovers.rs`.

**Cost.** Such a look loads the state, where it used to fail at once.

**Rejected.** Watching the directory during each round trip, as a bare boot does. A `Disk` has no such operation.
