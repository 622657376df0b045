# A write was refused long after room had come back

Status: fixed, but for [a quota](Z651-a-quota-that-is-freed-still-refuses-a-write.md)

Found by: a tester of [the rule for room](../room.md)

**How it showed.** A disk was nearly full at a boot. Ten seconds after 350 MiB had been freed, the first write was `too_large`, which ended a mounted program.

**Cause.** A write was refused on the disk's last answer, of any age, and only then was the disk asked again.

**Fix.** Before it refuses a write, the volume looks whether the free room has risen since that answer. The look opens no file, so a frozen disk does not hold it up.

**Test.** `the_first_write_after_room_has_come_back_is_taken`, in `crates/cli/tests/cluster/room.rs`.

**Cost.** One system call for each refusal. A quota that is raised, or a gain of under 4 MiB, still shows only after the next refusal, or within a minute.

**What its tester tried.** Its script passes, with `kv` and a mount. Under a quota the bug remains: ten seconds after room has come back, a write is refused and a mount is ended (Z651).
