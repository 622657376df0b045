# A large transaction leaves a volume unable to write, on a disk of three times its data

Status: fixed. The last two parts say how; the first are the earlier attempts.

Found by: a tester, with the stock `sql` program on a small tmpfs. It is in release 0.3. It breaks P74, and loses nothing.

**How it shows.** A database of 30 MiB had 42 MiB of files, on a disk of 92 MiB. An update of every row was acked, and the files were 72 MiB. From then on every
write of every launch failed with `io`, deletions too, until the disk was larger. On 123 MiB, the second such update in a row ended the instance.

**Cause.** `Log::push` decides on a checkpoint without the new write's length, and takes no snapshot while a checkpoint runs. So a large write, or a whole backlog of small
ones, goes into a log that the next checkpoint must lie beside. The next write waits for that checkpoint. The batch that carries its hash can be large too.

**The attempt.** It took 21 lines. Before a write of over 2 MiB that did not fit, or that met a running checkpoint, the SDK made an empty write. That started a checkpoint if none ran,
and carried its hash. The large write then waited until the old files were let go. Both cases above passed, with 61 MiB of files after each update. But the bound did not hold.
These are the worst peaks over five lengths of the log, in the SDK's rig, with 24 MiB of live data, a room of 72 MiB, and checkpoints as slow as they can be:

| Writes | Today, MiB | With the attempt, MiB |
|---|---|---|
| Nine of 6 MiB, one at a time | 73 | 67 |
| Five of 12 MiB | 82 | 70 |
| Four of 18 MiB | 94 | 76 |
| One of 24 MiB, then a small one | 91 | 83 |
| Three of 24 MiB | 106 | 82 |
| 12 MiB each, two waiting at once | 90 | 78 |
| 1 MiB each, 32 waiting | 91 | 91 |
| 1 MiB each, 63 waiting | 122 | 122 |

A checkpoint that is already running leaves what was logged beside it, and the large write comes on top of that. A backlog is not helped at all. Either can still leave no room
for the next checkpoint, so the attempt was taken out.

**What a whole fix needs.** None of this was built.

- Several snapshots in the queue, each after an empty write that ends the checkpoint before. Each can keep a copy of the state, which breaks the bound on memory.
- Or refusing writes while a checkpoint runs, which fails programs that work today.
- Even then, a transaction that rewrites everything lies between two checkpoints of its own size. With their headers, that is over three times the live data. Only a checkpoint
  that holds a write which no log has would avoid it, and that changes the format.

**The true bound.** Let `B` be the most bytes that wait for acks at once. When a write joins the queue and starts no checkpoint, either the files and the queue before it are under the
limit, or a checkpoint runs. That one lets the logs grow only to the limit, but for the batch with its hash, which is unacked together with all that still waits. So what the next checkpoint replaces
is at most the limit and `B`. Beside it lie that checkpoint and one more batch. The peak is thus the old room, `B`, and the largest batch: at most `2 B` more, which the manual now says.

This assumes that old files are removed at once. In 197 random stories with prompt removals (1 to 40 MiB of data, up to 60 MiB waiting, half with crashes), the excess was at most 0.84 of
`B` and the largest transaction, but for one, which is [L81](L81-kept-files-are-not-counted.md). In 94 where a removal could lag behind later appends, one reached 1.12, and three showed L81.
Both cases above pass on a disk of five times the live data.

## Deletions

While the files are past their room, a write that only deletes keys starts no checkpoint, and so waits for none. The checkpoint starts once it is acked, on the smaller state. If that
does not fit either, the instance ends, and the next launch can delete more. The bound itself is as above, and SQL's deletions are not helped, since they write pages.

**Rejected.** Going on after a checkpoint that did not fit. The log would then take the last of the room, and not even a deletion could be written.

**Tests.** `keys_can_be_deleted_while_no_checkpoint_fits` in `crates/sdk/tests/volume/space.rs`, beside the two expected failures.

**What its tester tried.** A wedged volume acked one deletion in each of 30 launches, and then took writes again. A deletion still fails if it also names an absent key, or leaves a tombstone (X133).

## A checkpoint in place of the log

Writes that would take the logs past their limit go into none. The store already shows the whole backlog, so one snapshot holds it all, and an empty
write carries the hash. An unfinished checkpoint is removed first. The peak is then the limit and one checkpoint, for any size of transaction.

It was thought that this needs a new format. It does not: the checkpoint and its log start from the digest of a record of no bytes, which no replay can reach.
The files look just as if a log had been written and removed, so release 0.5 boots on them, and a standby does what it does after any gap.

**Cost.** Such writes wait for a whole checkpoint, and a standby loads afresh. With 16,384 writes or more in the queue, one advance cannot cover them, so the old bound holds.

**Tests.** `large_transactions_and_long_backlogs_stay_within_the_room` and `a_crash_at_any_step_leaves_all_or_none_of_a_transaction_that_skips_the_log` in `space.rs`, and
`every_row_can_be_updated_again_and_again_on_a_disk_of_three_times_the_data` in `crates/cli/tests/cluster/full_disks.rs`.

## Room for deletions

With that fixed, `kv` was made to grow until a disk of 4 or 40 MiB was full. No deletion could then be written. So the disk now says when an append has left under 1 MiB, and only
a deletion is acked there. The next launch cuts the refused record off before it writes. SQL deletes by writing pages, so it marks each transaction whose statements only delete.

**Rejected.** A file that holds the room. It would also help when something else fills the disk, but every copy, mirror and check of a directory would meet a new kind of file.

**Cost.** A `fstatvfs` for each append, and a lookup for each key that is written. A disk that something else has filled still takes no deletion.

**What failed.** The first version let a deletion go first only when the files were past their room. A launch that had to replace a small checkpoint then failed its deletion in doubt.
It also guessed twice, at deletions by counting zeros and at the room by `statvfs`, which gave X260 to X264.

**Tests.** The first two in `full_disks.rs`.

**What their tester tried.** Large SQL transactions, `VACUUM` and long backlogs met kills, forced shutdowns of ext4, stalls, takeovers,
promotions and `volume verify`. Nothing acked was lost, and release 0.5 booted, stood by and took over on the files. Small ext4 and XFS
disks showed X260 to X264 and X267. After 1,005 launches that each deleted a key, a boot ran out of descriptors, so deletions now go first
only up to 256 files. That limit has no test.
