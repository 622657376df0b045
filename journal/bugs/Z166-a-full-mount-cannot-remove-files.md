# A mounted volume on a full disk cannot remove files

Status: fixed
Found by: filling the disk under a mount

**How it showed.** A volume held 220 MiB of files when another file took the rest of its disk. Each launch then ended with "the volume is full", even one that only ran `rm` or `ls`. Nothing was lost.

**Cause.** The file server commits blind writes, so the volume cannot tell that one shrinks it (see [Z162](Z162-a-full-volume-refused-to-shrink-a-value.md)). A removal also rewrites inodes, and each launch adds to the record of its output.

**Fix.** Each call counts the data and names that it adds and deletes, and a commit that adds no more than it deletes is marked as a deletion. Inodes and the
record of the output are only ever replaced, so they count as nothing.

**Left.** A volume that has not spilled keeps no file in reserve. If others take the last byte of its disk, it can write nothing, like any small volume.
