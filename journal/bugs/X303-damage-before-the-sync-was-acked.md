# A bare owner acked bytes that another process had damaged before their sync

Status: fixed

Found by: the tester of the fixes to takeovers. It is in release 0.5.

**How it showed.** The state was acked, the last good file was removed, and the next boot was `corrupt`.

**Cause.** The SDK first sees a program's bytes at the sync, and took them for the truth.

**Fix.** A file is watched from its creation. A sync fails if another process has opened one of the instance's open files for writing, and any other has written, while there were bytes that no sync had hashed.
A child that was given the open file opens nothing, so it may write.

**Test.** `no_bytes_are_acked_that_an_intruder_wrote_before_their_sync_but_a_childs_are` in `crates/sdk/tests/damage/main.rs`.

**Cost.** A copy of the same bytes over an open log ends its owner too, with nothing lost. So does a child that opens a draft's file by its path.

With `log`, the tester's script acks nothing, and still reports `corrupt`: its loader also hashes the append that was never acked.

**What is left.** `known_issue_an_intruders_bytes_are_refused_without_fanotify_too` shows it. [Damage under an owner](../damage-under-an-owner.md#bytes-that-the-sdk-has-not-seen) says why no rule reaches it.

**Since release 0.7.** [The writer that hashes](../bare-writer.md) needs no report, so nothing is left. The tests are in `crates/sdk/tests/intruders.rs`.
