# Without fanotify, an owner removed its sound files for a damaged checkpoint

Status: fixed

Found by: the tester of the fixes to takeovers. It was a rest of X102.

**How it showed.** A checkpoint was damaged during the owner's own write to it. The owner acked on, and the next boot was `corrupt`.

**Cause.** Only an append rereads a file, so the last pass over a checkpoint never ended.

**Fix.** A checkpoint is always read through before the files that it replaces are removed.

**Test.** `no_file_is_removed_for_a_checkpoint_with_damage_that_an_append_hid` in `crates/sdk/src/os/directory.rs`.

**Cost.** One more read and hash of each checkpoint.
