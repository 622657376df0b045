# Unmounting a path that a container never used ended its program

Status: fixed
Found by: a tester of the fixes of Z800 and Z802. The fix of Z580 brought it.

**How it showed.** A container had a Btrfs subvolume. The machine unmounted that file system's top level, and the next write ended with `io`.

**Cause and fix.** They are those of [Z885](Z885-only-one-of-a-directorys-paths-was-watched.md).

**Test.** `it_stays_in_place_while_one_of_them_is_mounted`, on made-up tables of mounts.

**What its tester tried.** Its script passes. In 21 layouts of private, slave and shared mounts, with sub-folders, several volumes and unrelated mounts coming and going, no launch was refused or ended. A later mount at the unmounted path still ends the program (Z893), and a platform with its own mount namespace refuses honest containers after its restart (Z891).
