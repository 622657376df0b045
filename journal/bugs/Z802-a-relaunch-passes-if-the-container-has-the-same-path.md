# A relaunch in a replaced directory passed if the container had the machine's own path

Status: fixed
Found by: the tester of the fix of [Z580](Z580-a-container-acked-on-a-disk-that-was-swapped.md)

**How it showed.** A container bound `/srv/v` at `/srv/v`, and the machine replaced that directory. The program ended, and a loop in the container launched it again. Its writes went to the old directory. Release 0.7 has it too.

**Cause.** The platform noted a mount only if it could not follow the directory's path. At the first launch it could, so the second was taken for the first.

**Fix.** It notes every launch from another mount namespace, by [one rule](../directories-in-containers.md). It still refuses none whose path it can follow.

**Test.** `so_it_does_if_the_container_has_the_machines_own_path`

**Cost.** A launch from another mount namespace reads the tables five times, even if it is only a service with a private `/tmp`. The first in each directory appends one or two notes, with no sync.

**What its tester tried.** Its script passes. Seventeen layouts, on tmpfs, overlays and subvolumes and with odd names, had no launch refused through unrelated mounts, remounts, a restart of the platform and honest moves.
