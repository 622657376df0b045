# Telling links from restores

A store gives receipts for a segment that it has hashed, until the file changes. `cp -a` over a segment puts back its inode, mode and time of writing, and
moves only its change time. So does a link that comes and goes. Believing both acks writes on rotten files (Z577). Distrusting both stops a large volume's
writes whenever a backup by hard links is rotated (Z932).

| Option | Why not |
|---|---|
| Watch the folder with inotify | A store runs confined. Landlock does not govern watches, so allowing the call would let every program watch any path on its host. |
| Set each segment's time of writing afresh | That call is closed too, and a backup made since would have the new time. |
| Look more often | A rotation can take milliseconds. |
| A symbolic link as a witness, which a restore replaces | `chmod -R` passes it by, and it is a new kind of file for every tool that copies a store. |
| Tell operators to back up one zone at a time | A note is no fix. |

**The rule.** The store reserves 32 KiB past the end of each segment that it names, and of the volume's label. A restore in place truncates the file, which frees that
*overhang*, and `stat` shows it. A segment whose change time alone has moved stays in use, and is hashed in the background, if both of these hold:

- It has not lost its overhang.
- Its mode, owner or number of links has changed, or the label's change time has moved too and the label has its overhang.

The label covers segments that have no overhang, as those of release 0.7 or of a seed, and tools that write without truncating. No stored byte changes.

**What is left.** A file system that reserves nothing behaves as before: writes wait for the hashing. So does a tool that links only some files. A segment that is
restored alone, with its time put back, within the same minute as a change to the whole folder's links or modes, is found only by the background hashing if it had no
overhang or was not truncated. At a start, any changed segment is still hashed before it counts.
