# A file that came back just after a boot's sync could count as synced

Status: fixed

Found by: reading, after a tester asked whether a key-value claim on held files that have been deleted can ack a state that no disk holds.

**That question.** It cannot. Every append fails while a file that the boot read is absent. The claim does end the old owner, whose own directory still boots.
`nothing_is_appended_after_a_load_from_held_files_that_have_gone`, in `crates/sdk/tests/volume/takeovers.rs`, shows that, and passed before too.

**The bug.** The sync passes over an absent file, and the files that appends rest on were opened after it. One that a mirror put back in between was neither
synced nor compared with what the boot had read. It has not been seen to happen.

**Fix.** They are opened before the sync.

**Test.** `no_append_rests_on_a_file_that_came_back_just_after_the_boots_sync`, in `crates/sdk/src/os/directory.rs`, fails without the fix. Both steps
are within one call, so it uses a hook that only unit tests compile.

**Cost.** A file that a mirror replaces during the sync now ends the instance at its first write, as one that is replaced just after it always did.
