# A replaced checkpoint came back, and passed for the log

Status: partly fixed (fixed for this release's logs)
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
state still passes, like any old copy: its files are those of a power cut that tore the later checkpoint, so no reader can refuse it.
`known_issue_an_old_log_whose_replaced_checkpoint_came_back_hides_damage_to_its_last` is expected to fail.
