# No standby took over from a launch that had begun on a full disk

Status: partly fixed

Found by: the tester of the core. It is in release 0.5.

**How it showed.** A supervisor restarted a launch with `--standby` while its disk was full. It became the owner, and when it ended, long after there was room, its standby kept waiting (P97).

**Cause.** A launch tried only once to make the file that promotes its standbys.

**Fix.** It tries four times a second until it has the file. It also tries before its boot returns, when it has just removed its predecessor's.

Meanwhile it holds a lock on the directory, which takes no room. A standby that has seen that lock takes over when it goes.

**What is left.** A standby that starts only after such an owner has ended. That owner could leave no trace, so it looks like one that runs in another
directory. Run `volume promote` once there is room.

**Rejected.** Making no claim without the file. Nobody would then serve reads on a full disk.

**Tests.** `a_standby_takes_over_from_a_launch_that_began_on_a_full_disk`, `a_waiting_standby_takes_over_from_an_owner_that_never_had_room` and `known_issue_an_owner_that_never_had_room_promotes_a_standby`, in `crates/cli/tests/cluster/standbys.rs`.

**Cost.** One thread, while the file is missing, and one more system call at each of a standby's looks.

**What the tester of its fix in 0.8 tried.** Two standbys waited beside an owner on a full disk, and neither took over while it ran or was paused. One did when it was killed, and the other followed that one's close after room had returned.
