# A confined enclave in a container believed its own mounts over the machine's

Status: fixed
Found by: a tester of the fix of [Z1030](Z1030-a-second-launch-forgot-a-containers-path.md). Release 0.7 has it too.

**How it showed.** It was Z1030 for a program with a limited key, on a machine whose mounts are private. Writes were acked on the old disk.

**Cause.** Such an enclave has the machine's root in a namespace of its own. It saw nothing at the path, and that overruled the new mount in the machine's table.

**Fix.** A process may look only if its root is the very mount that the machine's table begins with. Otherwise any new mount counts.

**Test.** `what_can_be_seen_at_a_lost_path_decides_whether_it_is_a_rival`

**What its tester tried.** Its script passed, also with the path itself unmounted or covered, and with an unlimited key.
