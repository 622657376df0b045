# The check as a new user

A model that had written none of the code upgraded a mesh from 0.1, followed the guides from a clean clone, fuzzed the
new decoders and read the SQLite VFS against SQLite's source. The machine was shared, at a load of 50 to 130 on 32
cores.

## SQLite

The VFS confirmed each lock and each query, and waited for each commit. All four faults lay in what it assumed of the
remaining case: that a write counts for nothing until a commit, which then goes to the mesh. Each test failed on the
code before the fix.

| Fault | Fix | Test |
|---|---|---|
| **A replaced instance could read through a write.** Inside an old `BEGIN`, `UPDATE t SET v = v RETURNING v` gave stale rows. SQLite dirties no page for a write that changes nothing, so the `COMMIT` had nothing to send, and succeeded without asking the mesh. | Any statement that gives rows is confirmed, and so is an empty commit. Each costs one more round trip. | `a_write_that_changes_nothing_is_no_way_to_read_after_a_takeover` |
| **`Pipelined` released the row of a write that was rolled back.** With `RETURNING` outside `BEGIN`, the commit happens when the statement is reset. It can fail with `SQLITE_BUSY`, and `query_row` drops that error. A limiter would not have been charged. | It is refused, as on an ordinary connection. | `no_row_is_released_from_a_write_whose_commit_could_fail_unseen` |
| A blob written outside `BEGIN` commits when it is closed, and `rusqlite` drops the error of that when the blob goes out of scope. | Opening it is refused. | `a_blob_is_written_only_inside_a_transaction` |
| A write outside `BEGIN` reported success with no commit while another writing statement was unfinished. SQLite commits only when the last writer halts. | It is refused. | `a_write_is_refused_while_an_unfinished_one_would_hold_back_its_commit` |

For `Pipelined`, we could have traced each row and failed the call if a statement gave one and then did not commit. That
adds a callback to every row of every query, and refusing keeps one rule for both kinds of connection.

The fix for blobs needs one more of SQLite's functions, and at first the C header did not offer it. Only
`scripts/check-bindings` notices that, so run it after any change to the VFS.

The reading found no way for clear text to reach the host. Temporary files, sorters and `ATTACH ''` all use the
connection's own VFS, and any other `ATTACH` is refused before its name is parsed.

## The upgrade and the guides

All of this ran as an ordinary user, pinned to two cores. The first builds used more cores.

- A mesh of 0.1 was set up by its own guide, and written with `kv`, `limiter` and `vault`. It was then upgraded by the
  commands of the upgrade page, with and without the optional first step. All 3,000 keys, the
  spent guess and the deleted key were kept. Each old snapshot was refused as `stale`, by old programs and by new ones.
- The set-up, runbooks and recovery of 0.1 work with the new binary, given the `--yes` that the changelog names. The
  section on an `apply` that is cut off was not run. Its first program and its SDK guide build and run unchanged.
- The README's commands and the five guides to writing a program work. The whole test suite took 28 minutes, of which
  the cluster tests took 22. Only one example in the SDK's documentation failed, and it has been fixed.

## A flaky test

`scenarios::swaps` failed once, when seven of its proxies panicked on an event for a connection that they had closed.
Closing a socket takes it out of `epoll` only if no other descriptor refers to it, and a child between `fork` and `exec`
has a copy of each. The proxy now deregisters first. The product's event loops look a token up and ignore one that has
gone, so they were not affected.

The same test failed once more, at a load of 100, when it asked which node led between two of its rounds and none did.
That did not happen again in 28 runs, so the cause is not traced: it may be an election, or a leader that missed the
one second that `status` gives it. Nothing promises a leader at every moment, since a write needs none. The adversary's
`leader` was made to wait for one. A reviewer found that looser, so it was taken back, and the failure was [traced later](poor-links.md#elections-with-no-fault).

## CI

| Step | Time on the busy machine |
|---|---|
| Formatting, clippy and the documentation | 2 min |
| Installing `cargo-deny` and `cbindgen`, where they are missing | 2 min 40 s |
| Building release 0.1 | 40 s to 2 min |
| The tests, with their build | 8 min 40 s |
| `check-bindings` | 3 min 40 s |
| `check-install` | 10 min 20 s |
| `check-image` | 2 min 10 s |

That is about 30 minutes in turn. The last two mostly compile, so they now run beside the tests, with the guides in
parallel, and the three together took 8 min 20 s.

## Decoders

Eleven targets are new: peer messages with snapshots' parts, log records of both formats, admin replies with events, the
bare API's files, proofs, programs' settings, operators' documents, the config, volume lists and the register. The
manifest target gained measured files and a limited delegation. Each of the 24 ran under libFuzzer for 75 seconds, for
about 65 million inputs in all.

- A format 1 row that says "unknown" stopped a recovery at an assertion. Release 0.1 never wrote one, and it is now read
  as no row.
- The C library parsed the host's settings again for each name in them, which is quadratic. This was found by reading.
- Logs of format 2 are decoded but not replayed, and peer messages are not given to a node. Both are authenticated, and
  a node stops on purpose at an entry that would break a promise.
- The C functions take pointers and lengths from their own program, and are not fuzzed.

The config, a workload and a volume list were also rewritten as editors and people save them, in 69 variants. None was
misread, and each refusal named its cause.
