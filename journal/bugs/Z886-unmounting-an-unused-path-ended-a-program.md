# Unmounting a path that a container never used ended its program

Status: fixed
Found by: a tester of the fixes of Z800 and Z802. The fix of Z580 brought it.

**How it showed.** A container had a Btrfs subvolume. The machine unmounted that file system's top level, and the next write ended with `io`.

**Cause and fix.** They are those of [Z885](Z885-only-one-of-a-directorys-paths-was-watched.md).

**Test.** `it_stays_in_place_while_one_of_them_is_mounted`, on made-up tables of mounts.
