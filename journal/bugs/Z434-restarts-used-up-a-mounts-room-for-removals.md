# Restarts used up a small volume's room for removals

Status: fixed

Found by: a tester of the mount

**How it showed.** A file had filled the disk of a small volume, and Redis was restarted 100 times. After that, 20 launches of `rm` all ended with `io`.

**Cause.** Each launch saves the end of its output. That adds nothing, so it counted as a deletion, and its log spent the room for those. No checkpoint fitted, so that room never came back.

**Fix.** Under [the rule](../room.md) a checkpoint always fits a disk that the volume has filled itself. In case others have filled it, the output is not saved while the volume has no room.

**Test.** `launches_that_only_print_leave_the_room_for_removals`, in `crates/cli/tests/cluster/mount/full_disks.rs`.

**Cost.** A later launch does not show what one printed while the volume was full.

**What its tester tried.** The first script passes, with `rm` succeeding at once after 100 restarts. Disks of 48 and 400 MB that one long write had filled were freed by the next launch.

**What its tester tried.** A mount that had filled ext4, tmpfs or its signed space was freed by the first launch of `rm`, after two launches that overwrote. I did not try a hundred restarts.
