# Damage to a segment's last frame passed for a restart

Status: fixed
Found by: a tester of the fix of A8

**How it showed.** One bit flipped in the header of a segment's last frame, and the log's final frame began the next segment.
The plan named no damage, and after the recovery the program read the value before its last acked one.

**Cause.** A restart wrote its group's frame before its checkpoint, so the reader excused one frame with a skipped number. It did
so before it looked for trailers or other frames. It also judged that frame's room by the new rule, which keeps a block for the
trailer, so in a log of 0.3 a one-block frame was enough.

The same order had the opposite fault. A background checkpoint in a restart's group put two frames before the checkpoint, and a
power cut then left an honest log that counted as damaged.

**Fix.** A restart writes its checkpoint first, and skips a background checkpoint in its group. So no power cut leaves a frame
beyond a gap. In 0.4 the excuse remained for logs of 0.1 to 0.3, and was narrower:

- Any later trailer rules it out.
- It covers that one frame, and the search for others goes on.
- Room is judged by those releases' rule.
- It is refused if the skipped frame's header is there, but for one byte.

**Tests.** `crates/node/src/log/tests/power_cuts.rs` cuts the power at each sync of 240 logs, tears each write in two ways, and flips five bits
of each frame in turn. Nearly half of the logs are written as 0.3 did. Without the fix it shows all three faults.

Two older tests expected a clean end where a trailer showed acked records beyond it. They now expect damage:
`a_checkpoint_whose_run_never_started_does_not_run_on_into_the_next`, and
`a_frame_after_a_restart_without_its_checkpoint_is_damage_even_if_no_trailer_follows`.

**Cost.** The format is the same, and so is the number of syncs.

**What cannot be told, in logs of 0.1 to 0.3.**

- Wider damage to the header of a segment's last frame, when only one frame follows and it would not have fitted there. Those are
  the files of a power cut in a restart. Dropping the excuse would catch it, but would call that honest log damaged. Such a
  log's last frame has no protection either (A8).
- Two frames before a restart's checkpoint. Those are the files of a log that acked them and lost the checkpoint, so it counts
  as damaged, and a plan takes the signers' word.

So release 0.5 counts every log of those releases as damaged unless it was halted, and has no excuse. All of such a log is still used, on the signers' word.
The tests are `a_log_of_an_earlier_release_is_read_whole_and_never_passes_for_sound`, and
`a_log_of_release_0_3_or_earlier_that_was_not_halted_counts_as_damaged`, which reads the released bytes.
