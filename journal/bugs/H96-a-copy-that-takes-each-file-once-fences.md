# A key-value boot on a mirror that takes each file once fences the owner, and is refused

Status: partly fixed. Without [the waits for mirrors](../standbys.md#what-went), the two key-value tests pass. The bare one, and a copy that stops at the fence, remain.

Found by: a tester of the last fixes. It is in release 0.3.

**How it shows.** `cp -n` ran every 50 ms beside an owner that started several logs a second. 7 of 10 boots on that copy fenced the owner and
ended `stale`, and 3 of 10 with 0.3. With `cp -u` all booted. Nothing is lost.

**Cause.** Each new checkpoint replays further, which counts as a gain, though the rest of a log never comes.

**Tests.** `known_issue_a_copy_that_takes_each_file_once_boots_or_fences_nobody` and the one after it, in `crates/sdk/tests/volume/takeovers.rs`, are expected to fail.
A bare boot cannot tell either, if its owner appends and the copy has the head by luck twice. A test with the first one's name, in
`crates/sdk/tests/bare/boots.rs`, shows that.

**What failed.** From its second look on, a boot also read through the two newest logs of the look before. If one had stayed short of the next log, and none had ever been
extended, it did not fence. That mended `cp -n`, unless the mirror also deleted old files. But a mirror that updates its files less often than logs start gets, until the fence,
exactly what `cp -n` would, so boots on it ended `unavailable`. So did plain takeovers beside a fenced instance's log (J22). Release 0.3 booted in both cases, and they
matter more, so the rule was taken out.

**Rejected.** Fencing only after looks that reached a head, which such a copy does by luck. Always asking for a log that has grown, which keeps a successor out of the
owner's own directory if logs are shorter than its looks.
