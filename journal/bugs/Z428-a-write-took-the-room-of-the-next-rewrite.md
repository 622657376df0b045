# One `UPDATE` left a database unable to take a row

Status: fixed

Found by: a tester of clients

**How it showed.** A database of 123 MiB lay on a disk of 400 MiB, beside 65 MiB of logs. An `UPDATE` of every row ended the instance with `io`, or left it refusing every write. At worst no later launch could write either.

**Cause.** The pages that were sent ahead took the volume past 128 MiB. Until its first freeze a volume had no rule for room, so it took them, though the spill had to fit beside all the logs.
[Z429](Z429-a-first-spill-that-did-not-fit-never-ended.md), [Z430](Z430-a-failed-load-wedged-a-small-volume.md), [Z432](Z432-a-volume-that-had-shrunk-could-not-merge.md) and
[Z91](Z91-inventories-use-up-the-room-for-deletions.md) have the same root.

**Fix.** [One rule](../room.md) admits every write, and only if the next rewrite would still fit. This one now waits for a checkpoint that frees the logs, and then commits.

**Tests.** `a_transaction_that_would_spill_beside_long_logs_waits_for_a_checkpoint`, and the random writes beside it, in `crates/program/sdk/tests/volume/room.rs`.

**Cost.** See [the rule's page](../room.md#cost).

**What its tester tried.** Random SQL transactions and puts, with kills and short launches, on ext4, XFS, Btrfs, a quota and signed space, lost nothing, and each volume that 0.8 alone had filled could be emptied and written again. But a full small volume ends with `io` when it overwrites keys (Z620).
