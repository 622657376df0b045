# A large transaction leaves a volume unable to write, on a disk of three times its data

Status: partly fixed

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

**Tests.** In `crates/sdk/tests/volume/space.rs`, `known_issue_a_large_transaction_leaves_room_for_the_next_checkpoint` and `known_issue_a_long_backlog_stays_within_the_room` are expected to fail.
`the_files_pass_their_room_by_at_most_twice_what_waits_for_acks` checks the true bound.

## Deletions

While the files are past their room, a write that only deletes keys starts no checkpoint, and so waits for none. The checkpoint starts once it is acked, on the smaller state. If that
does not fit either, the instance ends, and the next launch can delete more. The bound itself is as above, and SQL's deletions are not helped, since they write pages.

**Rejected.** Going on after a checkpoint that did not fit. The log would then take the last of the room, and not even a deletion could be written.

**Tests.** `keys_can_be_deleted_while_no_checkpoint_fits` in `crates/sdk/tests/volume/space.rs`, beside the two expected failures.

**What its tester tried.** A wedged volume acked one deletion in each of 30 launches, and then took writes again. A deletion still fails if it also names an absent key, or leaves a tombstone (X133).
