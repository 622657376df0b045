# A read error or a flipped bit ended a log early

Status: fixed (a lost end that no other log witnessed is a limit, which the threat model states)
Found by: the review of release 0.3, by reading

**How it showed.** Two nodes of three acked writes, and one of them was lost in the power cut. The other's recovery node
could not read a segment, or one bit of a middle frame had flipped. It offered the first part as the whole, the plan
showed nothing amiss, and the volume was then refused with `mesh_behind`.

**Cause.** The reader took any I/O error, and any frame that did not open, for the log's end.

**Fix.** An I/O error stops the recovery node and names the file, for checkpoints and files of records too. A joiner's
cache stays tolerant. At a frame that does not open, the reader searches the rest of that segment, the next one, and
the start of the first after that, for a frame with a later number. If one opens, the log is offered as damaged, and a
plan that needs it takes the signers' explicit word.

The review proposed to search the same segment only, because a power cut during a restarting checkpoint also leaves a
later frame. That misses a damaged last frame of a segment, and a missing segment. So the reader recognises the restart
instead: one frame, whose number is skipped but whose place is not. I20 narrows that to logs without trailers.

**Tests.** `crates/node/src/log/tests/damage.rs`, `crates/cli/tests/cluster/recovery/damage.rs`, and
`a_log_with_a_file_that_cannot_be_read_is_not_offered_in_part`
in `crates/cli/tests/cluster/recovery/disks.rs`.

**Cost.** A recovery node tries up to 8 million frame numbers for each log, if its segments are full of old frames.

**The last frame.** At first, damage to it looked like a torn write, and a copy that lacked both its live segment and the
spare looked like a shorter log. Now a node writes a trailer once a frame is synced, and syncs that too before it votes. A
trailer beyond a frame that does not open proves that the frame was whole. A segment's first frame also renews the trailer of the
segment before. The tests are `the_last_frame_is_damaged_if_it_was_synced_and_torn_if_it_was_not` and
`a_copy_without_the_live_segment_and_its_spare_is_damaged`.

| Rejected | Why |
|---|---|
| Ask another seat's log | The damage matters only if no other log that was read has the write. |
| Call a frame damaged if its header opens | A power cut leaves that too, so most recoveries under load would need `--accept-damage`. |
| A trailer that is synced later | Under load the last frame would never have one. |
| A second copy in the same write | The next frame tears it, unless it keeps its room, and then 0.3 stops reading there. |

That costs a second sync for each group of writes. Three alternating runs, on one machine of 32 cores:

| Load | p50 before, ms | After | p99 before, ms | After |
|---|---|---|---|---|
| 2,000 writes a second | 1.3 to 1.7 | 2.0 to 2.3 | 2.3 to 3.0 | 3.5 to 3.9 |
| 100,000, a quarter of Keyhold's | 2.8 to 3.1 | 3.7 to 3.9 | 4.3 to 5.1 | 6.6 to 7.1 |

**Release 0.5** replaced the trailer by [a second copy in the same write](../node-log.md#one-sync-and-two-copies), which repairs what the
trailer only reported. A log that has lost every segment now counts as damaged, in 0.4's layout too:
`a_log_that_lost_every_segment_is_damaged_unless_it_was_halted`. F24 has a missing or cut segment.

**What cannot be told.** Files that are exactly what a power cut could have left earlier. In blocks, that takes both copies of a block of the last frame with records,
and all of every later frame, while the edges of the last two segments stay whole. An empty frame follows within 20 ms, so one
dropped write does it only if the power fails that soon. Then only [a mark in another log](../marks.md) exposes it, as in `a_log_that_lost_its_end_counts_only_on_the_signers_word`.
`a_log_that_lost_just_its_last_frames_has_the_very_files_that_it_had_before_them` shows that no reader can do better. In 0.4's layout it takes
the last frame and its trailer, and a power cut during the next write can itself take the trailer.

[No rule can expose an end that has no witness](../marks.md#why-an-unwitnessed-end-stays-a-limit), unless the cell gives up outliving a minority.
