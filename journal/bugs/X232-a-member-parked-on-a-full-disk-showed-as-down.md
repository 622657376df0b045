# A member that was parked on a full disk showed as down

Status: fixed
Found by: a tester of the operator's tools

**How it showed.** Two of three voters were restarted on full disks. `status` called them down, their services printed no `waiting` line, and `recover` halted the third.

**Cause.** The supervisor launched nothing until there was room, so nobody spoke for the seat's keeper.

**Fix.** The node is launched, and does the waiting itself. It reports `full`, calls and answers the roll, and neither joins nor takes a baton until there is room.

**Test.** `members_that_wait_for_room_are_shown_as_parked_and_are_not_recovered`, in `crates/cli/tests/cluster/parking/disks.rs`.

**Cost.** It looks for room once a second, and not four times.

**What its tester tried.** The cell outlived another voter's restart, and resumed on a copy. It found X315.
