# A container that bound the parent folder acked under a new disk

Status: fixed
Found by: the tester of the fix of [Z580](Z580-a-container-acked-on-a-disk-that-was-swapped.md)

**How it showed.** A container bound the folder of volumes. The machine mounted a copy of one volume over that volume's directory. Twenty more writes were acked, and the next launch was `stale`. Release 0.7 has it too.

**Cause.** The enclave and the platform followed the machine's path of the mount's top directory, so they never saw a mount below that.

**Fix.** Both now follow the path of the volume's own directory, by [one rule](../directories-in-containers.md).

**Test.** `nor_if_the_container_has_bound_a_folder_above_it`. Its path has a space, which the tables escape, and a mount over a sibling ends nothing.

**Cost.** One `readlink` at a launch in a container, and none for a write.

**What its tester tried.** Its script passes. But a directory that the machine shows at two paths is watched only at the first, so writes are acked under a new disk (Z885) and unmounting the unused path ends the program (Z886), and a container's first launch of a second volume passes under a new disk (Z887).
