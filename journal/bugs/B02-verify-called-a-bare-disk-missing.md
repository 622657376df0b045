# `volume verify` called a bare volume's true disk `missing`

Status: fixed

Found by: the review of release 0.3, by reading.

**How it showed.** The command exited 5 on the current disk of every bare volume, for which the runbook says to retire it.

**Cause.** The verifier knows only the key-value store's names, and so found no files.

**Fix.** If it would blame the files, and the directory has a bare file with this volume's tag, it exits 1 with
`bad_request` and no verdict. The runbook says to launch the program on that disk.

**Test.** `verify_raises_no_alarm_over_the_true_disk_of_a_program_that_keeps_its_own_files` in
`crates/cli/tests/cluster/examples.rs`.

**Cost.** None.
