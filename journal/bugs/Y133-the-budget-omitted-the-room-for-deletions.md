# A write could fail on a disk of three times the data

Status: fixed

Found by: the fixer of boots, in 3 of 148 repeats of a test under load.

**How it showed.** A put met the room that is kept for deletions (P74).

**Cause.** The budget forgot the files that a checkpoint replaced as soon as it had asked for their removal. That first reads the checkpoint
through, and writes went on meanwhile. The format's page in 0.5 named this case, and P74 does not. With each removal delayed by a second, the test failed in just that way.

The budget's margin had also been set before a MiB was kept for deletions. With full logs and the largest batch, a small volume was 8 KiB short.

**Fix.** Until the removal has ended, writes get only the room that was left. The margin includes that MiB, and small volumes take it from
what may be written beside a checkpoint.

**What failed.** The first fix guessed that the margin was the whole cause. Taking the MiB from small volumes' logs made a test count too many checkpoints.

**Tests.** `writes_stay_within_the_room_however_slowly_old_files_are_removed` and `a_small_volume_has_room_for_full_logs_and_the_largest_batch_that_ends_a_checkpoint`,
in `crates/sdk/tests/volume/space.rs`. `a_write_that_has_room_waits_for_no_removal` bounds the cost.

**Cost.** Writes that outrun a checkpoint also wait for its removals, which has not been timed. Below 28 MiB of data, they wait after 7 MiB and not 8. Checkpoints of large volumes begin 1 MiB sooner.
