# One rule for a directory in a container

A container keeps the directory that it was given, whatever the machine later puts at that path. Writes that are acked there are lost to the next container.
Four bugs came from watching something else in the directory's place: its path in the container (Z417), the root of its mount (Z580), the machine's path of that root (Z800), and only those mounts whose path the platform could not follow (Z802).

**The rule.** A directory is in place for as long as the path that the machine had for it, at the first launch, still leads to it.

Where the container has the same path and it can be followed, one `statx` decides. Otherwise the tables of mounts do. The enclave applies the rule before each ack. The platform applies it at each launch, to the directory
and to the top of its mount, so that a first launch of another volume in a replaced folder is refused too.

| Option | Why not |
|---|---|
| One note for each mount, with every mount of the machine below it | A service that has all of `/` would note the whole table at each start. |
| Notes only for directories | A second volume in a folder that was replaced would pass, where it had been refused. |
| Always follow the machine's path with `statx` | An enclave may lack the right to. |
| Judge by the tables even if the path can be followed | It could only add false refusals, as when a mount is made again. |

The machine may show one directory at several paths, as with a Btrfs subvolume and its top level. The path that the host uses too is taken, or else the first in the table.
Notes carry the id of the machine's boot, so none outlasts a reboot. [What no table shows](../docs/understand/limits.md#a-container-launches-in-a-directory-that-was-replaced) is a replacement before the first launch.
