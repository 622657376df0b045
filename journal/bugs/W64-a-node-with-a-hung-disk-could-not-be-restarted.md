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

**Ways to fix the rest, on paper.** None was built.

| Way | Why not |
|---|---|
| The supervisor holds the listening sockets too, and shuts them when the node is killed | A kill of the whole service takes the supervisor too. And a paused supervisor would keep the ports of every node that dies, on sound disks as well. |
| The next node shares the ports, and takes every connection | A recovery node takes the ports as proof that the seat's last node has parked. |
| The platform's shim holds them, and watches one of the node's threads through a `pidfd` | It outlives the supervisor, so this is the one to try. It needs Linux 6.9, and a new message from enclaves to the platform. |

**Expected to fail.** `known_issue_a_node_that_is_killed_on_a_hung_disk_leaves_its_ports_to_one_on_another`.
