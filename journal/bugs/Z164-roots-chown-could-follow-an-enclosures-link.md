# Root's `chown` could follow a link that an enclosure had made

Status: fixed, and never released
Found by: reading the platform's code for mounts

**How it showed.** It was only read, and never tried. An image that an unlimited key had signed could have come to own any folder of the machine, such as `/etc`.

**Cause.** The enclosure's user is known only once its first process runs, and that process is the signed image. Root then gave it the new root, `dev` and the scratch folders, in that order and by path. Once it owned the new root, it could put a link in the place of `dev` before the next call.

**Fix.** Each folder is given away after all that it contains, so only root can change a path until root has used it. No test forces the race, which lies between two system calls.
