# A key-value boot on a copy that got no new logs fenced its owner

Status: fixed

Found by: a tester of the fixes to the SDK. Release 0.3 has it. It is H46's kind, in the key-value store.

**How it showed.** A mirror copied a busy owner's directory once, and afterwards skipped the logs. A boot on it fenced the owner and ended `stale`, in 4 boots of 12.
No instance was left. No data was lost.

**Cause.** A look that ended `stale` counted towards a fence if any file proved a later write than before. A checkpoint's header proves one, but the loader
passes over a checkpoint that has no log. So each look was a gain, though the replayed state never grew.

**Fix.** Such a look counts only if the replay itself got further than before, and past the first head.

**Test.** `a_copy_that_gets_new_checkpoints_and_no_new_logs_fences_nobody`, in `crates/sdk/tests/volume/takeovers.rs`.

**Cost.** No look counts that did not count before. While its checkpoints keep changing, such a copy ends `unavailable`, not `stale`.
