# A node said that it could park before it could

Status: fixed
Found by: the tester of the core

**How it showed.** Just after the rise to level 5, on slow disks, every node reported `tallyguard_can_park`. SIGTERM then closed the cell.

**Cause.** The report asked only whether a keeper was adopted. A stop also needs a noted log.

**Fix.** The report and the stop ask the same question of the log. So a node also says no while it changes disks, or has lost its log.

**Test.** `a_node_does_not_say_that_it_can_park_while_its_log_would_not_let_it`, in `crates/cli/tests/cluster/parking/disks.rs`. It plays a change of disks, and not the rise.

**Cost.** None.
