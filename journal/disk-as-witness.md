# The disk as a witness

## The problem

Two faults in recovery gave a cell an old head. In both, the program's host was honest and its disk was current, and the program still booted on the old state: records past the head
were taken for writes that had never been acked. The files held the proof that they had been, and nobody read it.

## Options

| Option | Verdict |
|---|---|
| Refuse whenever there are records past the head | An honest crash between the sync and the advance leaves exactly that |
| Write a marker after each ack | A second sync for each write, or a marker that a power cut loses |
| Use only what version 2 proves: a later instance's file shows its claim, and no record is sealed more than a window past an ack | Kept for old files. Alone it misses up to 16,384 lost writes of one instance |
| **Put the last acked counter in each record** | Chosen. It costs 8 bytes a record and no sync |

That left the ack of the last record, which [an empty record now proves](proof-of-the-last-ack.md).

## No false alarm

The head is read before the disk. An owner in the same directory, or a successor, can have writes acked in between, and the disk then rightly proves more than that head. So a gap
only makes the boot ask again, and the alarm is raised only if a head that was requested *after* the files were read is still lower. A test pauses a boot at a random step through
other instances' writes and claims, for 2,000 seeds, and allows no refusal.

After a recovery an older copy may have claimed, which takes the counter past every old one. So writes are compared with the counter inside the head's digest, and not with the mesh's counter.
Once that copy has also written, the honest disk is simply `stale` or `forked`.

## What it is not

A hostile host can withhold the later files, so this adds to the rules of recovery and replaces none. It also cannot repair anything: the disk proves that the head was at least so high, and
not that it was no higher.
