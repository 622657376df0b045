# Under a quota, a write was refused long after room had come back

Status: fixed
Found by: the second tester of the rule for room

**How it showed.** A volume booted under a Btrfs quota that another file had nearly filled. Ten seconds after that file was removed, its first write was `too_large`, and a mounted program exited with 1. The rule for room brought this.

**Cause.** The fix of Z622 looks for a gain in the room that the disk reports, and a quota does not show there. The refusal then rested on an answer that could be a minute old.

**Fix.** Before it refuses a write on an answer that is over 2 s old, an owner looks again. The first fix had a short owner ask every second, which [took a shared quota from others](Z820-an-idle-full-volume-took-a-shared-quota.md).

**Test.** `no_write_is_too_large_on_an_old_answer_about_a_quota`, in `crates/cli/tests/cluster/room.rs`.

**Cost.** That write waits for the look, for up to 1 s, and so do the volume's other calls. If the look takes longer, the write is `unavailable`. Room can take 2 s to show.

**What its tester tried.** Its script passes, also with a mount. But the probes of an idle full volume now take a shared quota, and end a small neighbour with `io` (Z820).
