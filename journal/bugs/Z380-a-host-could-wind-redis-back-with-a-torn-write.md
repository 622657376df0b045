# A host could wind Redis back with a torn write

Status: fixed. A Redis without the guide's script is safe up to writes of 16 MiB, and a stated limit beyond
Found by: a recorded history of Redis under quotas and kills, in which keys did not fit their count. It was never released.

**How it showed.** Redis 7.0.15 ran as the guide said. A client sent `MULTI`, `INCR`, `EXPIRE` and `EXEC`, about 90 bytes, when the log was just short of a multiple of 4 KiB. The host withheld one answer of the
mesh, and killed the launch. The next launch acked five `INCR`s and a `DEL`. After one more restart the counter was gone, and the deleted key was back. It worked at the first try.

**Cause.** Three things meet.

1. The kernel ends a FUSE write at the end of any page that it has not read, so an append that crosses a page comes as two requests. The guide said that only a long write could be cut.
2. The file server holds a log's write until its ack. So the first piece is saved alone, and the host has as long as it likes to kill the launch.
3. If its log ends within a command, Redis cuts off only that command, and leaves the `MULTI` before it. Later writes then fall inside that transaction. The next start discards them all, or
   applies the old half together with a later transaction. Redis does the same on a plain disk, after `truncate -s -20`.

The volume had every acked byte throughout. But a crash that is rare on a disk is a host's choice here.

**Fix.** The guide starts Redis through `redis-check-aof --fix`, which cuts before the `MULTI`, and with `aof-load-truncated no`, so that Redis never mends its log itself. That reads the log once more at each start.

These were considered, and none closes the hole.

| Option | Why not |
|---|---|
| Hold no piece that ends on a page | Any reply or timer still commits that piece, and the host controls both. |
| Commit a `write` only as a whole | A request does not say whether more of its call follows. |
| Open appended files for direct I/O | A write of over 1 MiB is still split, and a host can make Redis's batches that large by pausing it. It was [built all the same](../mount.md#whole-appends), since it keeps smaller appends whole. |

**A second fix, which failed.** Release 0.7 still lost bare Redis's writes, and more easily than its manual said. The log that a rewrite begins is not opened to append, so a transaction of 6 KB was enough.
We had the file server [learn each split call's length](../mount.md#whole-writes-at-a-files-end), and a later launch take back one that did not finish. Bare Redis then kept its writes.
But other programs [lost bytes that they had synced](Z603-a-boot-took-back-synced-bytes.md), with no crash and nobody hostile. That is worse, so it was undone.

**A third fix, which stayed.** Every file that is opened only to write now bypasses the cache, and the file server [fetches a long write at its first piece](../mount.md#whole-writes-by-going-forward) and stages all of it.
Nothing is taken back, and nothing waits for the writer. That page has the cost.

**Tests.** `the_guides_redis_keeps_the_writes_after_a_torn_transaction` cuts the log with `truncate`. `redis_by_itself_keeps_its_writes_though_it_is_killed_after_a_piece_of_one` cuts it as a host would, and fails without either half of the third fix.

**What the tester of its second fix tried.** 280 writes of mixed sizes, flags and calls all survived a restart, 46 kills and stops of eight writers left no cut write, and bare Redis kept every answered transaction through 24 kills and aborts. But a boot takes back a killed writer's part even after the program has synced it and answered (Z603), and that step can keep a damaged file from being removed (Z604).

**What the tester of its fix in 0.8 tried.** 2,100 mixed writes, maps, truncations and sendfile calls matched a model, four readers followed a growing file rightly, bare Redis kept every transaction of up to 12 MB through 12 kills, PostgreSQL survived two, and Node, Go and shell tools wrote the right bytes. But one overwrite of 16 MiB ends a launch whose space of 100 MiB is half full, which release 0.7 did not (Z803).
