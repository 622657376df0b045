# A mount at a path that a container never used ends its program

Status: open for a program that may not look at that path
Found by: a tester of the fixes of Z885 to Z887. The fixes of Z580 and Z885 brought it.

**How it showed.** A file system's top level had been at `/mnt` when the container launched. Long after it was unmounted, something else was mounted there, and the next write ended with `io`. A recursive bind above the path did the same.

**Cause.** Any new mount along a noted path counts as a new disk.

**Fix.** By [one rule](../directories-in-containers.md), a recursive bind leads to the same directory, and a new mount counts only if it has files at the path. The tester's script passes both ways.

**What is open.** The tables alone cannot tell a new mount at an unused path from [Z885](Z885-only-one-of-a-directorys-paths-was-watched.md), which is worse. So it still ends a program that may not look there.

**Tests.** `nor_does_a_recursive_bind_above_it_or_a_mount_beneath_it`, `what_can_be_seen_at_a_lost_path_decides_whether_it_is_a_rival` and `known_issue_a_disk_at_an_unused_path_that_cannot_be_seen_replaces_nothing`.

**What its tester tried.** A recursive bind above the directory, a bind onto itself, a second bind made again, a move and a move back, and unmounting the pool all left the program acking. A temporary bind that existed only at a later launch is watched too, and other files there end the program (noted in Z1030).
