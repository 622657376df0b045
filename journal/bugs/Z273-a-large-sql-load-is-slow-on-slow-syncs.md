# A large SQL load with random keys is slow on a disk with slow syncs

Status: open
Found by: the script of W71, which no longer ended in its 75 s

**How it showed.** One `INSERT` put 200,000 random keys of 500 bytes into a `UNIQUE` column, while each sync was delayed by 0.2 s. It committed after about 210 s, on a development build of 8da5442d
and a crowded machine. Release 0.6 passes that script. The enclave was nearly idle, and had written over three times the data before it was half done, at about 1 MB a sync.

**Cause.** It is only inferred. Once the volume has spilled, writes are paced to the spill, which syncs each piece of 1 MiB before it writes the next.
