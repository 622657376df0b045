# Another program took the reserve

Status: fixed

Found by: three testers, of large volumes, of the mount and of the public interfaces

**How it showed.** A runaway log filled the disk, and went on trying to grow. Within 25 s the reserve had fallen from 86 MiB to nothing, and no launch could delete. Each restart of a mounted program lost up to 4 MiB too. On ext3 the file `reserve` was empty.

**Cause.** A write that found the disk full freed a whole step of the reserve, and the other program took the rest. It also took what merges freed. An error from `fallocate` was ignored.

**Fix.** A write frees only what it needs, and the file takes back at once what is left, and what each removal frees. After a step that has lost some of the reserve, merges pause, for twice as long each time and up to five minutes.
Only a log may take the last 256 KiB. With no `fallocate`, the file is filled with random bytes.

**Tests.** `merges_pause_while_another_program_takes_what_they_free`, in `crates/program/sdk/tests/volume/room.rs`. `a_write_takes_from_the_reserve_only_what_it_needs` and `so_it_does_on_a_disk_without_fallocate`, in `crates/cli/tests/cluster/room.rs`.

**Cost.** None on a disk with room. A block that is freed is anyone's for a moment, so such a program can still take a little at each step.

**What failed.** Taking room back at once, with no pause: the reserve still ran out within a minute. [The rule's page](../room.md#options-that-were-weighed) has the options that were not tried, and why.

**What its tester tried.** A small volume's reserve served deletions on a disk that another file had filled. Its search for a quota makes neighbours under that quota fail (Z621), and a stale figure refuses a write long after room has come back (Z622). I did not try a neighbour that writes all the time.
