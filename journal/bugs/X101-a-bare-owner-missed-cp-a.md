# A bare owner acked on top of closed files that `cp -a` had written again

Status: fixed

Found by: the tester of the fixes to boots and verifiers. It is in release 0.5.

**How it showed.** After a power cut no disk booted.

**Cause.** K108's first fix compared the time of modification, which `cp -a` puts back.

**Fix.** As in the store, a new change time has the file synced and compared with its hash. An earlier launch's file of over 64 MiB has no hash. It is synced, and a new time of modification ends the instance (X135), but damage that keeps that time goes unseen.

**Test.** `nothing_is_acked_after_damage_to_the_middle_of_a_closed_file` in `crates/sdk/tests/damage/main.rs`.

**Cost.** The first open of an earlier launch's file reads up to 64 MiB.

**What its tester tried.** Its script passes in both forms. `touch` still ends an owner with an earlier launch's file of over 64 MiB (X135). A file that is copied again before the program first opens it is not synced, and a power cut lost it, but that takes a loader which breaks the guide's rule to check every file.

**Since release 0.7.** The test is `the_next_write_fails_after_damage_that_shows_but_not_after_a_write_that_changed_nothing` in `crates/sdk/tests/bare/damage.rs`.
