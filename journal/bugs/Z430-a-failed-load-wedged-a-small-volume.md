# A failed load wedged a small volume for good

Status: fixed

Found by: a tester of clients

**How it showed.** A database of 5 MB lay on a disk of 60 MiB, and one `INSERT` was too large for that disk. No later launch could add a row.

**Cause.** Pages were sent ahead until the disk was full. The next launch swept them, but the checkpoint that would free their log had no room.

**Fix.** [The rule](../room.md) refuses the first piece after which a checkpoint would not fit. The statement fails with `too_large`, and the instance goes on.

**Tests.** `a_volume_gets_out_of_a_full_tmpfs` and those after it, in `crates/cli/tests/cluster/room.rs`.

**Cost.** A volume with no segments holds a little under half of its disk.

**What its tester tried.** Refused SQL loads, in random runs, never wedged a small volume that had its disk to itself.
