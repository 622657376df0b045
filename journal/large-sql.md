# SQL on a volume that is larger than memory

## The problem

Sealed SQLite assumed that every block was in memory. A launch scanned all of them for strays. A commit copied the old blocks for each open reader, under the volume's lock.
A transaction had to fit one write, so deleting a tenth of an 80 MiB table was `too_large`. The journal was a second copy in memory. And a query computed all
of its rows first: the first of 1.5 million took 412 ms, and they took 486 MiB.

## What we chose

| Question | Options | Why |
|---|---|---|
| A transaction that is larger than a write | An undo log in the volume; a run of its own, listed at the commit; **two places for each block, and a map that the commit flips** | An undo log reads and writes every old block, and a rollback needs room. A run of its own would make the list of runs change the contents, and must wait for a spill. Two places write each block once, and a rollback only deletes. A map takes a bit a block. |
| Readers | Copy what each commit replaces; **a snapshot of the volume** | A commit then reads nothing. The snapshot is wiped when the instance ends, though its connection stays open. |
| The rollback journal | Overflow into the volume; **refer to the committed page** | That page stays readable until the commit. Dropping a table on a full disk would otherwise need the table's size in room. The bytes are compared first, so nothing rests on the journal's layout. |
| Temporary files | Always overflow; **overflow early only in a volume that has spilled, and in any once they hold 96 MiB together** | A small sort would otherwise make a small volume a large one for ever. At first a file could stay in memory up to 1 GiB, which was [Z167](bugs/Z167-large-sql-on-a-full-disk.md). |
| Cursors | Let statements interleave, as SQLite does; a thread for each cursor; **pause, and run to the end at the connection's next call** | An open statement would keep the next on its old snapshot, which may lack an acked commit. With the pause, the rows are exactly those of a whole result, and no statement is open across another. The price is memory if the connection is used meanwhile. |
| Confirming later rows | A round trip for each batch; **none** | They come from the snapshot that the first batch confirmed. Errors still pass the gate. |

## What went wrong

We first sent a transaction ahead from 32 MiB on, to shorten its hold on the lock. An `UPDATE` of 30 MiB then needed room for its pages twice, and failed on a disk of three times
the data, where 0.6 had worked. A transaction now stays in one write for as long as it fits.

## Checks

The crate's own tests shrink every buffer, so that a database of 1 MB takes the ways of a large one. They run random transactions beside a plain SQLite, with savepoints, rollbacks, `VACUUM`,
three journal modes, three page sizes, crashes and old readers, and look for stray blocks after each.

On real processes, a table of 700 MB was loaded, thinned by a tenth, rewritten, vacuumed and indexed, through `run sql` and through Python. The enclaves peaked at 358 and 363 MiB.
After a restart, a Python cursor gave all 630,000 rows within 178 MiB. That was one run of each, on a busy machine, so it gives no times.
