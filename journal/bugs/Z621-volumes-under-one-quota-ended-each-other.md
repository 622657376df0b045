# Small volumes under one quota ended each other

Status: fixed

Found by: a tester of [the rule for room](../room.md)

**How it showed.** Five volumes of 11 MiB in all shared a Btrfs quota of 200 MiB. In 48 launches, ten writes ended with `io`, and six were `too_large`.

**Cause.** To find a quota, each launch took 256 MiB for a moment, and so all of it. Whoever appended then failed, and two such probes each took the other for a tiny quota.

**Fix.** A small volume probes only for one and a half times its files, and 24 MiB. It believes a quota only at a second try, and always cuts the file back. An append that meets a quota tries again for a quarter of a second.

**Test.** `small_volumes_under_one_quota_leave_each_other_its_room`, in `crates/cli/tests/cluster/room.rs`.

**Cost.** A single write of over 16 MiB can meet a quota that no probe has found yet, and end the launch with `io`.

**What its tester tried.** Its script passes, twice. With the smaller probe, bursts of writes and one large SQL transaction under a quota of 60 or 100 MiB were refused with `too_large`, never `io`, and the volumes could be emptied.
