# Another launch's boot made a bare owner list files that it had retired

Status: fixed

Found by: the tester of the fixes to takeovers. The last fix of H37 caused it, and no release has it.

**How it showed.** A queue that takes the oldest of `owner.files()` handed out one job six times.

**Cause.** A file that was kept for a boot also kept its entry.

**Fix.** The entry goes at the ack. Only the removal from the disk is put off.

**Test.** `an_owner_keeps_just_the_files_that_a_boot_is_to_load_and_only_while_that_lasts` in `crates/sdk/tests/bare/boots.rs`.

**Cost.** None.
