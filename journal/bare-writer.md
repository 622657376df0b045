# A writer that hashes

## The problem

Until release 0.6 a bare program got a raw file, and the SDK first saw the bytes at `sync`. It then deduced what had been written, and by whom, from fanotify, change times,
locks and trailing zeros. [That cannot work](damage-under-an-owner.md#bytes-that-the-sdk-has-not-seen): the file is the same whether the program or another process wrote a byte.
X481's script showed the loss. A write through a mapping was acked, the old state was removed, and no disk booted. Each patch for one route ended sound programs on another (X330, X482).

## The options

| Option | Why not, or why |
|---|---|
| Cover more routes with fanotify | It reports a mapping as it does `touch`, and `truncate(2)` as it does a child's write. |
| Offer a writer beside the raw file | The default would stay unsafe, and all the deduction would stay. |
| A writer, and each state's names, lengths and hashes in a key-value volume | It would end the gaps and the retired lists too. But it is a new stored format, and costs a sync for each state. |
| **A writer whose hashes stay in memory** | Chosen. States keep their format. Programs lose seeks, writable mappings, holes and children that write. |

The writer has two hashes: of all that it has appended, and of the *fixed* part, which an advance covers. `sync` rereads from the end of the fixed part, and not from the last
sync. The two differ only after a draft that was synced and given up, and a third hash would have spared only that read.

## Choices within it

**Reserving keeps the length.** With plain `fallocate`, or zeros written ahead, a file is longer than its data, and finding the data's end was half of the old guessing.
`FALLOC_FL_KEEP_SIZE` lets `sync` demand the exact length, which also catches another's append. The price is that each sync records a new length. The store's log avoids that
with zeros, and its syncs take half as long. A bare log that wrote zeros ahead had no such gain on [the disk that was measured](#what-it-costs).

**`take_back` has no argument.** It returns to the fixed part, whose hash is at hand. Another length would need a reread to find its hash. A write that fails appends nothing, so a torn
record needs no finer cut. A draft that has synced what is then taken back must not advance, so the advance compares a count of take-backs under the writers' locks.

**One lock replaces the notices of logs' ends.** A successor must not hold its predecessor to bytes that it may take back. Release 0.6 posted an end for each log and each state in flight, at most
256, and lost them when the `Owner` closed (X306). The fixed length only grows, and covers every head, so one lock on the file itself says enough. [Locks on the log](notices.md) once hung a
program that locked it, but no program has the file now, and this lock lies beyond any data. The boot's rule for logs that had lost their `flock` went too (X305).
A predecessor of 0.6 posts no such lock. Its successor first held it to all of its data, and [ended when it took back an append](bugs/Z53-a-take-back-of-0-6-ended-its-successor.md). Now it holds it to none.
Reading its notices would have been code for old programs alone.

**C's calls have new names.** Under the old ones, a program of 0.6 would have compiled with a warning, or linked with the shared library, and taken a handle for a descriptor. It could then
have acked an empty file. Now it fails to link. The shared library needed [a new soname](bugs/Z52-an-old-c-program-fenced-and-died.md) too.

**A failed write does not end the instance.** It did not with a raw file, and a program on a full disk needs to go on and retire something.

**No buffer.** With one, a full disk would first show in `sync`, where it is fatal.

## A log that is not included

A draft that forgot `include` was [acked on bytes that nobody had synced](bugs/Z50-a-forgotten-include-lost-the-volume.md). With a writer the SDK knows which logs have grown, though not whether the state needs the new bytes.

| Option | Why not, or why |
|---|---|
| Refuse the sync | It would stop, now and then, a sound program in which one thread appends while another saves something else. A log whose writer was dropped could never be included, so it would stop for good. |
| Sync them, and leave them to `take_back` | A `take_back` would then cut acked bytes, and each sync would reread all of them. |
| Sync and fix them | A program that gives up an append, saves another state and then takes back would cut nothing, and not know. Its next record would lie at the wrong place. |
| **Sync and fix them, and refuse that `take_back`** | Chosen. Only the one order that cannot be told from a mistake fails, and it says so. |

## Synced bytes

The promise to ack nothing after damage to synced bytes is gone. It saved no volume, and without fanotify it cost 87 to 110 ms for each append to a log of 256 MiB. The cheap checks
stay, and are the store's (`crates/sdk/src/os/synced.rs`).

We expected X442's script to go on showing its bug. It passes, because the SDK now makes each write itself, and so can look at the change time just before it. What still hides is damage
during that one system call, or within one tick of a coarse clock. The piece that each advance rereads finds that later.

## What it costs

| For each | Release 0.6 | Now |
|---|---|---|
| Open file | Two descriptors, and a fanotify mark | One descriptor |
| New byte | Read once and hashed once. A log's is read and hashed again by the patrol. | The same, and hashed once more as it is written |
| Write to a log that a state covers | One system call | Four, with the checks of its last bytes and its change time |

These are counted from the code. The times below are from a quiet virtual machine of 32 cores with ext4, release builds without LTO, and a `dev` mesh of three nodes on the same disk.
Each run makes 2,000 states that append 128 bytes to one log. Old and new ran alternately, three times each. A figure is the mean µs from `draft` to the end of `sync`.

| | Release 0.6 | 0.6, with 1 MiB of zeros ahead | Now | Now, with 1 MiB reserved |
|---|---|---|---|---|
| Rust | 332, 254, 317 | 406, 389, 408 | 272, 301, 304 | 274, 283, 294 |
| C | 292, 310, 324 | 444, 404, 445 | 300, 298, 338 | 251, 289, 320 |
| Python | 387, 380, 387 | 474, 468, 500 | 346, 343, 362 | 314, 355, 421 |

The ack added 620 to 830 µs in every case. So the writer costs nothing that this shows. We had expected zeros ahead to win, and they lost by about 110 µs, probably because 0.6 read
them at each sync to find the data's end. But this disk is virtual, and its syncs are short. On one whose flush takes milliseconds, recording a new length may cost a second flush, which was not measured.

## What went wrong on the way

The first `sync` checked every file of its draft. A later draft removes an earlier one's files, so syncing the earlier one would have ended the instance, where it used to be a `bad_request`.
The first `reserve` kept whatever a failed `fallocate` had taken, which on ext4 is all of the free room. Both were found by reading.
