# A key-value boot on a mirror that takes each file once fences the owner, and is refused

Status: open

Found by: a tester of the last fixes. It is in release 0.3.

**How it shows.** `cp -n` ran every 50 ms beside an owner that started several logs a second. 7 of 10 boots on that copy fenced the owner and
ended `stale`, and 3 of 10 with 0.3. With `cp -u` all booted. Nothing is lost.

**Cause.** Each new checkpoint replays further, which counts as a gain, though the rest of a log never comes.

**Test.** `known_issue_a_copy_that_takes_each_file_once_fences_the_owner_and_is_refused` in `crates/sdk/tests/volume/takeovers.rs`.

**The fix to try.** Fence only after a look that reached a head, or found one log grown. Nothing has been tried yet.
