# A replaced checkpoint came back, and passed for the log

Status: fixed
Found by: the exhaustive test of I20

**How it showed.** A restarting checkpoint was acked, the power failed, and one of its bits flipped. The reader took the
checkpoint before it, and gave the log up to the restart as whole.

**Cause.** The older checkpoint's deletion was not synced, so a power cut could undo it.

**Fix.** The directory is synced after the deletion and before the ack, both within a run and when a new run follows an error. A
damaged checkpoint then leaves no log, which a recovery counts as missing. A background checkpoint needs no such sync, since the
one before it leads through the same frames.

**Tests.** `no_power_cut_is_damage_and_no_flipped_bit_loses_an_acked_record_in_silence` and
`a_run_that_was_replaced_after_an_error_does_not_come_back_with_a_power_cut`, in `crates/node/src/log/tests/power_cuts.rs`.

**Cost.** One more sync of the directory for each restart, as after a snapshot or a disk's error. A log that 0.3 left in that
state has the files of a power cut that tore the later checkpoint. So release 0.5 counts all of that release's logs as damaged unless they were halted:
`an_old_log_whose_replaced_checkpoint_came_back_does_not_pass_for_sound`. It also writes a frame after each restarting checkpoint before it votes, so the older
checkpoint would be exposed even if it came back.
