# A forgotten `include` lost the volume

Status: fixed

Found by: a tester of [the bare writer](../bare-writer.md).

**How it showed.** A bare program appended to a log, and saved a state that needed those bytes without including the log. The state was acked. After a power cut, played by
copying a mounted ext4 image, the boot was `corrupt`. A `take_back` after the ack did the same. The manual had a rule against it, as in release 0.6.

**Cause.** Only the logs that a draft named were synced and fixed.

**Fix.** Each sync covers every log of the state that has grown, even if its writer has been dropped. [The options](../bare-writer.md#a-log-that-is-not-included) are with the design.

**Tests.** `no_state_is_acked_on_damaged_bytes_of_a_log_that_its_draft_did_not_include` and the two after it, in `crates/sdk/tests/bare/appends.rs`.
