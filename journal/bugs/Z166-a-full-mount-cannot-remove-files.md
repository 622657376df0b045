# A mounted volume on a full disk cannot remove files

Status: fixed
Found by: filling the disk under a mount

**How it showed.** A volume held 220 MiB of files when another file took the rest of its disk. Each launch then ended with "the volume is full", even one that only ran `rm` or `ls`. Nothing was lost.

**Cause.** The file server commits blind writes, so the volume cannot tell that one shrinks it (see [Z162](Z162-a-full-volume-refused-to-shrink-a-value.md)). A removal also rewrites inodes, and each launch adds to the record of its output.

**Fix.** Each call counts the data and names that it adds and deletes, and a commit that adds no more than it deletes is marked as a deletion. Inodes and the
record of the output are only ever replaced, so they count as nothing.

**The rest, in release 0.8.** A volume that had not spilled kept no file in reserve, so it could not delete once others had taken the last byte of its disk. From 1 MiB of data on, it now holds 2 MiB. The test is
`a_small_volume_deletes_though_others_fill_its_disk_between_its_launches`. A smaller one holds none, since thousands may share a disk. That is a known issue.

**What the tester of its fix in 0.8 tried.** `rm` freed a full mount at its first launch, small or spilled, with one copy and three.
