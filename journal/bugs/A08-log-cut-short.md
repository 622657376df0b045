# A read error or a flipped bit ended a log early

Status: fixed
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
instead: one frame, whose number is skipped but whose place is not.

**Tests.** `crates/node/src/log/tests/damage.rs`, `a_log_with_a_flipped_bit_counts_only_on_the_signers_word`, and
`a_log_with_a_file_that_cannot_be_read_is_not_offered_in_part`
in `crates/cli/tests/cluster/recovery/disks.rs`.

**Cost.** A recovery node tries up to 8 million frame numbers for each log, if its segments are full of old frames.

**What cannot be told.** Damage to the very last frame looks like a torn write, and a copy that lacks both its live
segment and the spare after it looks like a shorter log. The signers vouch for those. F24 has a missing or cut segment.
