# SQLite on a sealed volume

This is about releases 0.2 to 0.4. Their storage stays, and [one gate](sql-engine.md) has replaced their guard.

## The problem

Teams already have SQLite. A hand-made attempt, which committed to a plain file and then stored that file's hash, left rows in the clear and locked itself out at the
first crash between the two steps. The database has to live inside the volume, and SQLite must never answer without the mesh.

## What to build on

| Option | Why not |
|---|---|
| `sqlite-plugin` | It forwards no commit signal and catches no panics. |
| A loadable extension | The `python3` that we tried cannot load one, and the bindings reject SQLite before 3.45, which is Debian 12's. |
| Linking our own SQLite into the C library | The program's SQLite would never see the VFS. Cargo would also merge the sample's bundled copy into the library. |

So the VFS is written by hand against a table of sixteen SQLite functions. Rust fills it at link time, C from a header, and Python with `dlsym` on its own `_sqlite3` module.

## What SQLite's source showed

We read the pager, `vdbeCommit` and the pragma code of 3.40.1, and checked the same places in 3.55.

- `SQLITE_FCNTL_COMMIT_PHASETWO` is the only signal that comes for every commit and for no rollback. Its error reaches the caller, and only `FULL` and `IOERR` make the pager drop its cache.
- **With a super-journal, SQLite ignores that error.** A commit over two attached files would report success with nothing acked. So a connection has one sealed database, and the VFS refuses to open a super-journal.
- Exclusive locking is not the only way past the shared lock. `nolock=1` and `immutable=1` skip it. An unqualified `PRAGMA locking_mode` goes only to the main file's VFS, and changes every attached file.
  A shared cache lets one connection read under another's lock, and the flag that asks for it is masked out before `xOpen`. We defeat that by giving each connection a different full path.
- `journal_mode` takes any prefix of a mode's name, so `= o` means off.
- A backup from a WAL database copies the two header bytes that say WAL, and the copy could then never be opened. The commit resets them.
- `random()` is seeded from the *default* VFS, not the connection's.

## When to confirm

*[How a call is refused](refusing-sqlite.md) replaces the trace hook that is described here.*

The first version confirmed once for each transaction, at its shared lock. That is linearizable, but two habits keep a transaction open unnoticed: a cursor that is not read to its end, and
Python's implicit `BEGIN` before an insert that then fails. A replaced instance would answer from then on. No VFS call is made for a later query, so a trace hook now confirms each one and interrupts it if that fails.
`speedtest1 --size 10` took 5.6 s before, and 4.9 to 7.1 s in three runs after, so the cost was within that machine's noise.

`UPDATE ... RETURNING` outside a transaction gives its row before the commit, and `rusqlite` drops the error of a statement that is abandoned there. That is exactly a limiter's free guess, so the hook refuses it.

We looked for a way to skip the confirmation before a write, whose commit confirms it anyway. It cannot be done in a VFS: a broken constraint tells of the state, and after one SQLite ignores every error from the VFS.
It can be done by holding the results back, which is `Pipelined`.

| One-row commit, as a multiple of a put | Four runs |
|---|---|
| Confirm, then commit | 1.42 to 1.52 where a put took 0.7 to 1.2 ms; 1.02 to 1.56 where it took 1.3 to 4 ms |
| `Pipelined` | 0.99 to 1.11 |

We guessed that writing two whole pages was part of the gap, and planned smaller blocks. Puts of 100 bytes and of 8 KiB differed by under 3%, so we did not. The gap is one round trip, which takes 0.4 ms from idle threads and 0.2 ms in a burst.

## Bulk loads

Sealed time over plain time from Rust, on a machine with two or three times as many busy threads as cores, so one run can be off by a fifth.

| Version | 400,000 small rows | 1,600,000 in 16 commits | 48 MiB of blobs | 200 MiB of blobs in 16 commits |
|---|---|---|---|---|
| Buffer everything, and send it at the commit | 1.49 | 1.43 | 1.99 | 1.89 |
| Send appended blocks ahead, 1 MiB at a time | 1.24 | 1.04 | 1.87 | 1.21 |
| Also write no zeros ahead of a large append, and copy a large value once | 1.03 | 0.90 | 1.59 | 1.19 |
| Also keep 4 such writes in flight, and not 16 | 0.89 | 0.99 | 1.58 | 1.04 |

We then ran three sizes of write in turn. For the 48 MiB of blobs, 1 MiB gave 1.61, 2 MiB gave 1.30 and 4 MiB gave 1.51, so it is 2 MiB.

The first version touched each byte in three fresh buffers, and then hashed, encrypted, wrote and synced it while SQLite stood idle. Sending ahead reuses small buffers and overlaps the disk with SQLite.
It also lifted the limit of 64 MiB on a load. Only a block's first version is sent ahead, since an index that SQLite keeps spilling would otherwise be sealed at every spill.

Blobs still miss the target of 1.25, because SQLite has almost no work of its own to hide ours behind. In a profile of the 48 MiB load, page faults were 40% of the calling thread's time, as the database has to become resident.
Hashing and encrypting hold the volume's lock, and so stop that thread too. Sealing outside the lock is the next thing to try.

### Since every call is guarded

The guard's callbacks run for every row. At first a load of 400,000 rows took 2.2 times plain SQLite's CPU time. Remembering the last insert's text, skipping the progress handler once a statement needs nothing more,
and not locking the volume for each row brought that to about 1.8. In wall time it was 1.23 to 1.40, where release 0.2 had 1.05. [A later page](sqlite-speed.md#bulk-loads) traces the rest.

For 10,000 rows from Rust, the medians of nine runs were 0.2 ms for the first row, 8.8 for the rest and 4.3 for the commit on a plain file. Sealed, they were 0.6, 14.2 and 7.0.
Those runs sent blocks ahead every 512 KiB, to overlap the commit's copying with its sync. That was no better (1.37 to 1.71, against 1.37 to 1.43), so it is still 2 MiB.
