# The bare API

## The problem

Only a new program on the key-value store could use the mesh, though the wire was already a bare counter and digest. A first attempt by hand, "commit to SQLite, then store the file's hash", made two mistakes:
it left rows in the clear, and one crash between its two steps locked the program out for good. An API that only exposed `advance(digest)` would invite both.

## Who owns the files

| Option | Verdict |
|---|---|
| Expose the commands, and document the order | Nothing stops an advance before the sync, or a write over the acked state. Not built |
| Take closures: `advance(digest, sync, remove_old)` | The order is right, but an empty closure passes, and C and Python need handles. Not built |
| **The SDK names, syncs and removes the files; the program fills them** | Chosen |

A draft hands out only new files, and earlier ones open read-only, so the acked state cannot be overwritten by accident. `Synced` comes only from `sync`, or from `assume_durable`, whose name says what the caller has taken on. Removal is
`retire`, which waits for the ack. The other way round, "list the files to keep", was rejected because a forgotten file would be lost, whereas a forgotten `retire` only takes room.

Having the names gave three more things at little cost. A MAC in the name proves whose a file is, so volumes may share a directory. The last acked counter in the name makes the disk [a witness](disk-as-witness.md). And a missing file can be
reported as `missing`, `stale` or `corrupt`.

The head's digest is not shown to the program. If it were, `claim(head.digest())` would be the shortest program that works, and it would verify nothing.

Only one draft can be current. With two, the first could retire a file that the second still needs. Advances can still be pipelined.

## One state machine

The boot's attempts, its second look before an alarm, the [takeover](busy-takeover.md), the window, confirmations and the end of an instance moved into `BareInstance`, which knows nothing of storage. The key-value volume feeds it from its own
state machine, and the bare API from the caller's thread. So the simulator's seeds exercise the logic beneath both. It does not run the bare API's file handling, which has tests on real directories.

## Being told of a fence

The mesh could push a notice, but nodes keep no sessions and do not know where an owner is. So a watched, idle instance asks once a second. If all of Keyhold's 40,000 programs were idle and watched, that would be a tenth as many
requests as its writes, with no sync. An instance that nobody watches still sends nothing.

## What it costs

The machine was shared and overloaded (a load of 60 to 80 on 32 cores), so only figures from one run should be compared. These are medians in ms, from three runs of `cargo bench -p tallyguard --bench one_volume -- bare`, which makes the calls in turn:

| Size | Key-value put | Appended to a log | In a new file |
|---|---|---|---|
| 144 bytes | 1.43, 1.48, 1.20 | 1.30, 1.37, 1.08 | 1.98, 2.06, 1.67 |
| 1 MiB | 4.35, 3.46, 6.40 | 3.17, 2.64, 4.74 | 4.26, 3.18, 9.86 |

A new file needs a sync of the directory too. A confirmation took 0.38 to 0.53 ms.

For the key-value volume, `cargo bench -p tallyguard-sdk` was run nine times in turn with the commit before this work and before the witness and the disk budget. The median CPU time of a write went from 3.05 to 3.21 µs over 200 volumes,
and from 7.14 to 7.26 µs over 20,000; single runs of one build differed by up to a quarter. An idle volume takes 0.3 KiB more.
Profiles of the two builds, run side by side, differed by 2% in all. The clearest rise was in `Log::drive`, from 0.6% to 1.2% of the samples, which now also looks for files to tidy. No fix was tried: 0.2 µs is lost in a write's millisecond.
