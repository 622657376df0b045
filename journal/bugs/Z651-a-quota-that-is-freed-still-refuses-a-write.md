# Under a quota, a write was refused long after room had come back

Status: fixed
Found by: the second tester of the rule for room

**How it showed.** A volume booted under a Btrfs quota that another file had nearly filled. Ten seconds after that file was removed, its first write was `too_large`, and a mounted program exited with 1. The rule for room brought this.

**Cause.** The fix of Z622 looks for a gain in the room that the disk reports, and a quota does not show there. The refusal then rested on an answer that could be a minute old.

**Fix.** An owner with one copy asks its disk every second, for as long as it has room for under 1 MiB or its last write was refused. To answer `unavailable` on an old answer was the other choice, but the caller would still have seen a failure.

**Test.** `an_owner_that_is_short_of_room_finds_by_itself_what_has_come_back`, in `crates/program/sdk/tests/volume/idling.rs`.

**Cost.** Such an owner has two more threads, and under a quota it probes every 2 s. Room can take 3 s to show. A first write of over 1 MiB can still be refused once on an old answer, and that refusal asks again.
