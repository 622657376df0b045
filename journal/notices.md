# How launches in one directory tell each other things

## The problem

A boot guessed at what only a running neighbour knows: whether its directory is a copy (H96, H36), how much of a log the head covers (J26), and which files may go (H38).
An owner did not know which files a boot was about to load (H37, H47), or that a paused standby had one open (W24).

| Option | Why not, or why |
|---|---|
| A file | It needs room just when the disk is full. A mirror copies it, and it outlives its writer. |
| An extended attribute | A confined program cannot set one. |
| Locks on the log | They hung a program that locks its log (J30), and a hard link shows them in another directory. |
| A socket | A confined program has no Unix sockets, and a paused one does not answer. |
| **Shared `fcntl` locks on bytes of the directory** | Chosen. They take no room and no descriptor, can be read from a paused process, and end with it. |

A topic's hash names three slots of 2^22 bytes, and the locked byte in each gives a third of the number.

## What rests on them

No promise against a hostile host does, since it can forge any notice. With one it can have an owner fenced, or a file spared from a check, and it could as well kill that owner or delete that file.

A missing notice always gives the older, more careful behaviour. That is what happens beside a launch of 0.5, and across machines on a network file system.

The kernel keeps a directory's locks in one list, so an instance posts only a few hundred notices for a state.

Since release 0.7 a log's end is no notice, and a log cannot lose its lock: see [the writer that hashes](bare-writer.md).
