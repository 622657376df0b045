# A key-value boot on a mirror that takes each file once fences the owner, and is refused

Status: fixed. [J20](J20-a-copy-that-stalled-after-the-fence.md) has what is left.

Found by: a tester of the last fixes. It is in release 0.3.

**How it shows.** `cp -n` ran every 50 ms beside an owner that started several logs a second. 7 of 10 boots on that copy fenced the owner and
ended `stale`, and 3 of 10 with 0.3. With `cp -u` all booted. Nothing is lost.

**Cause.** Each new checkpoint replays further, which counts as a gain, though the rest of a log never comes.

After that was mended, a copy could still have two heads by luck.

**Fix.** Two heads earn a fence only in the owner's own directory, which [a notice](../notices.md) shows. Any other disk needs 12 in a row, and up to 48 once it has
lacked one. [The design](../busy-takeover.md#which-disk-may-fence) has the options.

**Tests.** `a_copy_that_is_updated_in_passes_of_any_pace_boots_or_fences_nobody` in `crates/sdk/tests/volume/takeovers.rs`, and
`a_copy_that_takes_each_file_once_boots_or_fences_nobody` in `crates/sdk/tests/bare/boots.rs`.

**Cost.** A takeover from a busy owner of 0.5, or on a replica, takes ten more rounds, in which the owner still serves.

**What failed.** From its second look on, a boot also read through the two newest logs of the look before. If one had stayed short of the next log, and none had ever been
extended, it did not fence. That mended `cp -n`, unless the mirror also deleted old files. But a mirror that updates its files less often than logs start gets, until the fence,
exactly what `cp -n` would, so boots on it ended `unavailable`. So did plain takeovers beside a fenced instance's log (J22). Release 0.3 booted in both cases, and they
matter more, so the rule was taken out.

**Rejected.** Fencing only after looks that reached a head, which such a copy does by luck. Always asking for a log that has grown, which keeps a successor out of the
owner's own directory if logs are shorter than its looks.

**What its tester tried.** None of 56 key-value boots on mirrors by `rsync`, `cp -u` and hard links fenced an owner and was then refused. Bare volumes were not tried.
