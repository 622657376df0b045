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
with zeros, and its syncs take half as long. A bare log that wrote zeros ahead loses that gain, which was not measured here.

**`take_back` has no argument.** It returns to the fixed part, whose hash is at hand. Another length would need a reread to find its hash. A write that fails appends nothing, so a torn
record needs no finer cut. A draft that has synced what is then taken back must not advance, so the advance compares a count of take-backs under the writers' locks.

**One lock replaces the notices of logs' ends.** A successor must not hold its predecessor to bytes that it may take back. Release 0.6 posted an end for each log and each state in flight, at most
256, and lost them when the `Owner` closed (X306). The fixed length only grows, and covers every head, so one lock on the file itself says enough. [Locks on the log](notices.md) once hung a
program that locked it, but no program has the file now, and this lock lies beyond any data. The boot's rule for logs that had lost their `flock` went too (X305).
A predecessor of 0.6 posts no such lock, so its successor ends with `io` if it takes back an append. Nothing is lost, and reading its notices would have been code for old programs alone.

**C's calls have new names.** Under the old ones, a program of 0.6 would have compiled with a warning, or linked with the shared library, and taken a handle for a descriptor. It could then
have acked an empty file. Now it fails to link.

**A failed write does not end the instance.** It did not with a raw file, and a program on a full disk needs to go on and retire something.

**No buffer.** With one, a full disk would first show in `sync`, where it is fatal.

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

These are counted from the code. No time was measured, since the machine was building.

## What went wrong on the way

The first `sync` checked every file of its draft. A later draft removes an earlier one's files, so syncing the earlier one would have ended the instance, where it used to be a `bad_request`.
The first `reserve` kept whatever a failed `fallocate` had taken, which on ext4 is all of the free room. Both were found by reading.
