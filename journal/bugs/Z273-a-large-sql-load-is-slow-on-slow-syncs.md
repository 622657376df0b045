# A large SQL load with random keys is slow on a disk with slow syncs

Status: fixed
Found by: the script of W71, which no longer ended in its 75 s

**How it showed.** One `INSERT` put 200,000 random keys of 500 bytes into a `UNIQUE` column, while each sync was delayed by 0.2 s. It committed after about 210 s, on a development build of 8da5442d
and a crowded machine. Release 0.6 passes that script. The enclave was nearly idle, and had written over three times the data before it was half done, at about 1 MB a sync.

**Cause.** It was found by reading, and fits that rate. Once the volume has spilled, writes are paced to the spills and merges. A hurried spill does join four pieces in one sync. But a segment is a 64th of the volume,
which is 2 to 3.5 MiB here, and each takes three syncs in turn: of its first piece, of the rest, and of the directory. The next begins only when it has landed.

**Fix.** Where syncs are slow, segments, their appends and a transaction's writes [all grow](../sql-that-waits.md#slow-syncs). The load takes about 50 s, and 28 s on release 0.6, which writes no segments.

**Test.** `where_syncs_are_slow_and_room_is_ample_a_table_takes_few_of_them`, which counts syncs. No test covers the growth of a transaction's writes, which goes by the clock.

**Cost.** On such a disk a volume keeps a larger reserve while it has room to spare. That load takes 540 to 640 MiB of memory, which is within the allowance for its commit of 57 MiB.

**What the tester of its fix in 0.8 tried.** With syncs of 0.25 s, an update of 117 MB took 7 s on a disk of 4 GiB and 10 s on one of 1,200 MiB. On 620 MiB it timed out, as on release 0.7 (Z1085).
