# A refused bare boot fenced its owner, and a sound one still lost to it

Status: fixed

Found by: two testers of the fixes to the SDK. The fence came from H31, and was never released. Release 0.3 also lost over a slow link.

**How it showed.** A data file was damaged, and the owner kept replacing its index. A boot in that directory fenced it and ended `corrupt`. On a sound
disk, one successor in ten ended `unavailable`, and seven in eight over a link of 10 ms.

**Cause.** H31 counted a look that had checked nothing. It did not count one whose file had gone before the listing. That was the usual case after a
first refusal, since the boot then paused between the head and the listing.

**Fix.** A bare boot again fences only after two looks that were sound (see also H46), and sees to it that they can be. From its second round on it watches the directory while it waits for the
mesh, and holds each file open, so the loader can read one that the owner has removed. No claim rests on such a look. A disk that has gone past the head gets no pause.

**Tests.** `a_takeover_ends_though_the_heads_file_goes_before_the_mesh_has_answered` and the two after it, in `crates/sdk/tests/bare/boots.rs`, and
`bindings/tests/test_busy_owner.py`.

Each of those three fails with its part of the fix taken out. `only_a_disk_that_may_lack_the_next_head_gets_a_pause` covers the pause.

**Cost.** Such a boot uses some descriptors (H47), and lists the directory every 0.2 ms for up to a second in each wait. The files that it holds keep their
room on the disk until its loader returns. A damaged disk beside a busy owner may end `unavailable` and not `corrupt`, as in 0.3.

**A regression from 0.3, also fixed.** With 600 files, a limit of 1024 descriptors and an owner that retires the oldest file with each write, 0.3 booted
9 times of 9, and the first fix failed 4 of 4. It held only the newest files, and synced every file between the listing and the loader.
A boot now holds files from both ends. Once the owner has written in two rounds in a row it also skips the sync, so the loader runs as soon as in 0.3. Such a
look can earn a fence, and no claim rests on it. The tests are `test_it_boots_though_a_file_goes_before_every_load[64]` and
`no_claim_rests_on_a_load_that_went_without_its_sync_to_keep_up`. It can cost one more run of the loader.

As in 0.3, a loader loses if the owner removes a file from the middle before it is opened, in every round. It now also takes a state with more files than
half the free descriptors.

**What failed.** Also counting a look whose file went before the listing. Any look that has not verified the state can hide damage.

**Rejected.** Having the owner put off its removals while a boot holds a lock. An owner of 0.3 would not, and a stuck boot would fill the disk.

**The last fix.** A boot that has missed a file posts [a notice](../notices.md) of the states that it is about to load, and an owner of 0.6 keeps their files until that is withdrawn. It keeps no later
files, so a stuck boot takes the room of the states that were in flight, and no more. Files that the owner kept until its fence are listed for the successor, as after a crash.
The tests are `test_it_boots_though_a_file_goes_from_the_middle_of_too_many`, and `an_owner_keeps_just_the_files_that_a_boot_is_to_load_and_only_while_that_lasts`.
