# A container acked under a new disk, if the machine had its directory at two paths

Status: fixed
Found by: a tester of the fixes of Z800 and Z802. Release 0.7 has it too.

**How it showed.** `/srv/v` was a bind of `/pool/v`, and a container had bound `/srv/v`. The machine mounted a new disk there. All 20 writes were acked on the old one, and the next container was `stale`.

**Cause.** Only the first of the machine's paths was watched, and that was `/pool/v`.

**Fix.** Every path is watched. The directory is in place while one of them leads to it, and none leads to a new mount.

**Cost.** Nothing tells which path a container was given, so a new mount at a path that it never used ends its program too. For the same reason a path that is only unmounted must prove nothing ([Z886](Z886-unmounting-an-unused-path-ended-a-program.md)), and the limits say so.

**Test.** `another_disk_at_any_of_a_directorys_paths_replaces_it`, on made-up tables of mounts.

**What its tester tried.** Its script passes, with a bind and on Btrfs. With two paths, a program still acks after `mount --move` of the bound one, or after a new disk above it takes the old mount's id (Z892). With one path, it still acks after a folder above the mount point is renamed (Z894).
