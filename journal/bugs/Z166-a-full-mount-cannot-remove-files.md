# A mounted volume on a full disk cannot remove files

Status: open
Found by: filling the disk under a mount

**How it showed.** A volume held 220 MiB of files when another file took the rest of its disk. Each launch then ended with "the volume is full", even one that only ran `rm` or `ls`. Nothing was lost.

**Cause.** The file server commits blind writes, so the volume cannot tell that one shrinks it (see [Z162](Z162-a-full-volume-refused-to-shrink-a-value.md)). A removal also rewrites inodes, and each launch adds to the record of its output.

**Fix.** None yet. The file server could mark a commit that deletes more than it adds, and drop output that does not fit.
