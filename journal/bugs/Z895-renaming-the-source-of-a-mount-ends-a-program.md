# Renaming the source of a mount above a volume's disk ends a container's program

Status: fixed
Found by: two testers of the fix of Z890 and Z891, which brought it

**How it showed.** The volumes' disk was mounted below a bind or a Btrfs subvolume, whose source was then renamed. After the next mount on the machine, a write ended with `io`. Nothing was lost, and a new container booted.

**Cause.** A mount is now known by its device, root and point, and the kernel rewrites the root at a rename.

**Fix.** By [one rule](../directories-in-containers.md), only the mount in which the path ends matters. It costs nothing.

**Test.** `renaming_the_source_of_a_mount_above_the_directory_replaces_nothing`, on made-up tables of mounts. It was an expected failure.

**What its tester tried.** Read only, and nothing was found. Unmounting and remounting an earlier line of the table, on the real system, ended no program.
