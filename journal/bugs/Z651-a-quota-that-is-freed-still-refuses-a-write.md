# Under a quota, a write is refused long after room has come back

Status: open
Found by: the second tester of the rule for room

**How it showed.** A volume booted under a Btrfs quota that another file had nearly filled. Ten seconds after that file was removed, its first write was `too_large`, and a mounted program exited with 1. The rule for room brought this, and stays, since its bugs stopped volumes for good.

**Cause.** The fix of Z622 looks for a gain in the room that the disk reports, and a quota does not show there. The refusal then rests on an answer of any age.

**Fix to try.** Refuse with `unavailable` while the last answer is old. The mount and SQL already wait for that.

**Test.** None yet.
