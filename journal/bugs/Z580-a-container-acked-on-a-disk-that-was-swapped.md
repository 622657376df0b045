# A container acked writes on a disk that had been swapped

Status: fixed for mounts; open for a second launch in the same container
Found by: the tester of the fixes of a volume's files

**How it showed.** The machine mounted a copy of the volume over the path that a container had bound. Twenty more writes were acked, and the next container's launch was `stale`.
So it was when the directory was renamed, as in [Z417](Z417-a-container-acked-in-a-replaced-directory.md), and a loop in the container launched the program again. Release 0.7 has both.

**Cause.** The fix of Z417 compared only the bound root in the container's table, with what that was at the handover. No mount on the machine changes it.

**Fix.** The platform also sends its own table. The enclave finds the machine's path of what is bound, and acks nothing once no mount leads there, or a new one that leads elsewhere lies over it.

**Test.** `nor_once_the_machine_has_mounted_another_disk_there`

**Cost.** One `poll` for each sync in a container, and a reading of the machine's table after each change to it.

**Open.** A second launch in the container is handed the renamed directory, which has the latest state, and nothing in it tells of the old name. The fix to try is for the platform to remember each
mount's first root, by `STATX_MNT_ID_UNIQUE`, which needs Linux 6.8. The test is `known_issue_a_second_launch_in_one_container_notices_a_replaced_directory`.

**What its tester tried.** Its script passes for a mounted and for a swapped disk. A second launch in one container still acks, as the known issues say.
