# An idle full volume took a shared quota, and ended its neighbours

Status: fixed
Found by: the tester of the fix of Z651

**How it showed.** A volume was filled under a Btrfs quota of 100 MiB, and sat idle with half of that free. Within 32 s a neighbour ended with `io`. Often the idle volume's `reserve` then stayed at 47 MiB, and every launch of the neighbour failed.

**Cause.** The fix of [Z651](Z651-a-quota-that-is-freed-still-refuses-a-write.md) had a short owner ask for ever, and each probe fills the quota for a moment. A probe grew `reserve` and cut it back. Btrfs needs room to cut a file, so the probe probably kept its room when another writer had taken the last block. That step was not traced.

**Fix.** An idle owner asks nothing. It looks when a write would be refused on an old answer. A probe uses a file with no name, which is never cut, and whose close needs no room. A `reserve` that is too long and cannot be cut is removed.

**What else was weighed.** Longer pauses between an idle owner's probes would only make the failure rarer. To answer every old refusal with `unavailable` needs no wait, but the caller sees a failure though there is room, and one that tries seldom never hears `too_large`.

**Tests.** `an_idle_owner_that_is_short_of_room_asks_its_disk_nothing`, in `crates/program/sdk/tests/volume/idling.rs`, and `a_look_for_a_quota_takes_its_room_in_no_file_that_could_keep_it`, in `crates/cli/tests/cluster/room.rs`.

**Cost.** That of Z651's new fix. No quota is found on a file system without `O_TMPFILE`, such as NFS. An owner that is being written to still probes, at most every 2 s.

**What its tester tried.** Its script passes, and so does Z651's. Beside one or three full volumes whose clients kept trying, a neighbour had no failure in about 6,000 writes, and a text log lost at most 4 lines of 2,300.
