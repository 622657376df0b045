# One rule for a directory in a container

A container keeps the directory that it was given, whatever the machine later puts at that path. Writes that are acked there are lost to the next container.
Four bugs came from watching something else in the directory's place: its path in the container (Z417), the root of its mount (Z580), the machine's path of that root (Z800), and only those mounts whose path the platform could not follow (Z802).
Nine more (Z885 to Z887, Z890 to Z895) came from comparing sets of mounts. Any mount along the path that had not been there at first counted as a new disk, so everything hung on how a mount was recognised: by its id, and then by its root.

**The rule.** A directory is in place while one of the paths that the machine had for its mount leads to it, and none leads to a rival.

A path is now followed through the table as the kernel follows it, from parent to child, and only the mount in which it ends matters. With one path, which is the usual case, nothing is compared with the past.
A path that no longer leads there has a rival if another directory is there with anything in it. A process that may not look takes any new mount for a rival.

Where the container has the same path and it can be followed, one `statx` decides. The enclave applies the rule before each ack. The platform applies it at each launch, from one note for each mount,
so that a first launch of another volume in a replaced folder is refused too.

| Option | Why not |
|---|---|
| Notes for each directory as well | They added paths that the container cannot have been given, since it got the mount's top. |
| Always follow the machine's path with `statx` | An enclave may lack the right to, as under `/var/lib/docker`. |
| Hand the enclave an `O_PATH` descriptor of the machine's path | It keeps that mount busy, shows no mount over it, and leads past a read-only bind. |
| Read the machine's table only after an event, or every 100 ms | A rename raises no event (Z894), and writes between two readings would be lost. |
| Read the whole table before each ack | A machine with many containers has thousands of lines. Until the next event, the lines down to the volume's disk are enough. |
| Take every path that cannot be seen for a rival | One pod's end would stop another that shares its directory. |
| Judge by the tables even if the path can be followed | It could only add false refusals, as when a mount is made again. |

Tables are read once. `STATX_MNT_ID` needs Linux 5.8, and from that release a table that changes while it is read skips no line that stays.
Notes carry the id of the machine's boot, so none outlasts a reboot. [What no table shows](../docs/understand/limits.md#a-container-launches-in-a-directory-that-was-replaced) is a replacement before the first launch.
