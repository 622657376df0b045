# A bare owner again acked unsynced bytes that were damaged through a shell's redirection

Status: fixed

Found by: the tester of the fixes to damage. The fix of X330 caused it, and release 0.5 has it as X303.

**How it showed.** After `cat junk 1<> FILE` between a write and its sync, the state was acked, and the next boot was `corrupt`.

**Cause.** The shell opens the file and its child writes, but the rule asked that one process do both.

**Fix.** Any other process's write counts once some process has opened a file for writing. Its own write shows that, and so does its close. A backup has neither.

**Test.** `no_bytes_are_acked_that_an_intruder_wrote_before_their_sync_but_a_childs_are` in `crates/sdk/tests/damage/main.rs`.

**Cost.** A plain `touch` opens for writing, so between a child's write and its sync it ends the owner.

**Since release 0.7.** The fix above is gone, and [the writer that hashes](../bare-writer.md) takes its place. The tests are in `crates/sdk/tests/intruders.rs`.
