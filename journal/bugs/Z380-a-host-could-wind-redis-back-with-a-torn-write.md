# A host could wind Redis back with a torn write

Status: fixed for writes at a file's end, and a documented limit for others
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

**The second fix.** Release 0.7 still lost bare Redis's writes, and more easily than its manual said. The log that a rewrite begins is not opened to append, so a transaction of 6 KB was enough.
The file server now [learns each split call's length](../mount.md#whole-writes-at-a-files-end), and a later launch takes back one that did not finish. A script that stops the nodes and then the file server lost an acked write on 0.7
in both cases, and in neither afterwards.

**Tests.** `redis_by_itself_keeps_its_writes_though_the_host_saves_only_the_first_piece_of_one` and `a_write_at_the_end_is_whole_or_absent_however_the_kernel_splits_it`.
`the_guides_redis_keeps_the_writes_after_a_torn_transaction` cuts the log with `truncate`, and `limit_a_crash_can_cut_a_write_that_began_within_the_file` shows what is left.
