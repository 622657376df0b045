# What can end several nodes at once

## The problem

A node that ends loses its memory, and a cell whose majority has lost its memory needs the root keys to open again. Release 0.1 treated an I/O error
as most servers do: log it and exit. That is sound only if nodes fail one at a time, and a cell's nodes are built alike, set up alike and fed the same log.
Five equal disks filled together, and three nodes died within 30 ms. With standard error closed, one node's crash made the others log, and so killed them.

The rule now is that once a node holds state, nothing on its machine that is short or broken may end it. It may only stop counting.

## A disk that fails

| Option | Why not, or why |
|---|---|
| Exit, and let the supervisor restart it | It is what closed the cell. The relaunches also left ten files a second on the full disk. |
| Sync the same file again until that succeeds | After a failed sync the kernel may have dropped the pages, and the next sync succeeds without writing them. |
| Keep the unwritten records, and write them to a new file | Memory grows for as long as the fault lasts, and it does not mend a deleted directory. |
| Go on acking from memory | A power cut would then lose acked writes. |
| **Drop the records, ack nothing, and start afresh from a checkpoint** | One path mends a full, read-only, deleted or replaced disk, in bounded memory. It costs one write of the whole state. |

Only the last was built. A deleted file gives no error at all, since syncs on its descriptor go on succeeding. So the writer checks after each sync that its files are still in place.

## Whose files they are

A restarted node deleted every other log of its cell in its directory. Given one shared directory, it deleted the live voters' logs. A lock keeps out a second
node, but not a log that was copied in for a recovery, or left by a machine that had the disk before. So each launch marks its log with a MAC under its machine's key,
and a node deletes only what bears its own machine's mark.

## The log of events

A write to a pipe that nobody reads blocks, and one to a closed pipe fails. Lines therefore go through a bounded queue to one thread, and those that do not fit
or cannot be written are counted. The price is that a process which is killed loses its last few lines.

## Others of the same kind

These were found by reading every exit, assertion and thread start in a node, and asking whether its cause could reach all nodes together.

| Cause | Now |
|---|---|
| A limit on threads | The work that needed the thread is tried again. |
| A limit on a file's size | Its signal is ignored, and the write fails as on a full disk. |
| A bug in reading a stranger's bytes, which can be sent to every node | The panic is caught, and the message dropped. |
| A limit on open files. Each segment since the last checkpoint was open, and a large cell has over a thousand. | Only the latest 17 are open. |
| A package upgrade that restarts services on every machine | The manual gives the setting that exempts the node. Nothing enforces it. |
| A bug in applying an entry | It still ends every node. Going on from a half-applied entry could give a wrong answer, which is worse. |
