# A node whose disk hung could not be stopped, or started on another

Status: open for a node that is killed with no SIGTERM, and otherwise fixed
Found by: the tester of the core

**How it showed.** With its file system frozen, `tallyguard node` did not end after SIGTERM. Each launch on a sound disk found its ports in use.

**Cause.** A thread that sleeps in the kernel keeps its process and sockets, and the supervisor waited for that process with no limit.

**Fix.** A stopping node shuts its listeners first. The supervisor leaves four seconds after it has killed the node.

**Test.** `a_node_whose_process_cannot_end_leaves_its_ports_to_one_on_another_disk`, in `crates/cli/tests/cluster/parking/disks.rs`. The supervisor's part needs a frozen file system, and no test of the project has one.

**Cost.** None.

**Still so.** A node that is killed with no SIGTERM first keeps its ports until its disk answers.

**What its tester tried.** SIGINT, and a restart on the hung disk. It found X150 and X151.

**The fix to try for the rest.** Have the supervisor hold the listening sockets too, and shut them when the node is killed.

**Expected to fail.** `known_issue_a_node_that_is_killed_on_a_hung_disk_leaves_its_ports_to_one_on_another`.
