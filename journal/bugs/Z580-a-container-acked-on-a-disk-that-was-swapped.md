# A container acked writes on a disk that had been swapped

Status: fixed
Found by: the tester of the fixes of a volume's files

**How it showed.** The machine mounted a copy of the volume over the path that a container had bound. Twenty more writes were acked, and the next container's launch was `stale`.
So it was when the directory was renamed, as in [Z417](Z417-a-container-acked-in-a-replaced-directory.md), and a loop in the container launched the program again. Release 0.7 has both.

**Cause.** The fix of Z417 compared only the bound root in the container's table, with what that was at the handover. No mount on the machine changes it.

**Fix.** The platform also sends its own table. The enclave finds the machine's path of what is bound, and acks nothing once no mount leads there, or a new one that leads elsewhere lies over it.

**Test.** `nor_once_the_machine_has_mounted_another_disk_there`

**Cost.** One `poll` for each sync in a container, and a reading of the machine's table after each change to it.

**The second launch.** It is handed the renamed directory, which has the latest state, and nothing in it tells of the old name. So the platform remembers where each mount came from at its first launch, by `STATX_MNT_ID_UNIQUE`,
and applies the enclave's own rule at each later one. That covers a rename, a disk mounted over the path and a swapped disk. It notes them beside its socket too, or restarting the platform would let a refused container in.
It keeps no table open, since that would keep a container's mounts busy after its end. The tests are `a_second_launch_in_one_container_notices_a_replaced_directory` and `so_it_does_after_the_platform_has_restarted`.
It costs a launch in a container two or three more readings of the tables, and one append for each new container.

**What is beyond it.** A directory that is renamed before the container's first launch has the same lines in both tables as one that was bound under its new name. Before Linux 6.8 the ids of mounts are used again, so
a new container that rightly binds the renamed directory could be taken for the old one, and be refused for good. [The limits](../../docs/understand/limits.md#a-container-launches-in-a-directory-that-was-replaced) state both.

**What its tester tried,** before that. Its script passes for a mounted and for a swapped disk.

**What its tester tried.** A container that binds the volume's directory at another path acks nothing under a new disk, and its relaunch is refused. But one that binds the parent folder acks on (Z800), and a relaunch passes if the container has the machine's own path (Z802).
