# A write could fail on a disk of three times the data

Status: partly fixed

Found by: the fixer of boots, in 3 of 148 repeats of a test under load.

**How it showed.** A put met the room that is kept for deletions (P74).

**Cause.** Inferred, and not reproduced in about 110 more runs: the budget's margin was set before that MiB was kept.

**Fix.** The margin includes it. Taking it from small volumes' logs too made a test count too many checkpoints, so below about 21 MiB of
data the worst case is still 1 MiB short. No tester has tried this fix.

**Test.** `launches_on_a_full_disk_boot_leave_nothing_behind_and_go_on_once_there_is_room`.

**Cost.** Checkpoints of large volumes begin 1 MiB sooner.
