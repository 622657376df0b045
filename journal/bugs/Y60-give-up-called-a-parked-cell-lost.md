# `cell give-up --lost` accepted a cell whose voters were all parked

Status: fixed, unless a firewall hides the keepers
Found by: a tester's lead, which the fixer of cells then showed on real processes

**How it showed.** All three nodes waited for their disks, and `status` showed each as `parked`. The command exited 0. Once the disks were back, the cell resumed, outside the mesh directory.
No volume forks by that, since a lost cell's volumes are never served elsewhere. But later revocations miss the cell.

**Cause.** The only signs of life were a signed answer and a node's claim of a majority.

**Fix.** It exits 3 if any node reports a parked voter, or a keeper that has not answered. One is enough, since the seats that are down may be parked too.

**Test.** `nor_is_one_whose_voters_are_parked`, in `crates/cli/tests/cluster/placement/giving_up.rs`.

**Cost.** To give up a cell with a parked minority, the operator first stops those nodes.

**What 0.7 left.** A keeper had no port. So a cell whose nodes were all stopped looked like a dead one, as does a cell behind a firewall, and `--lost` rested on the operator's word.
Refusing wherever a connection is refused was rejected, since no dead cell on live machines could then be given up.

**What the tester of that work tried, before any later mending.** `--lost` refused a cell with three parked voters, and one with a single parked voter and two stopped nodes. That held with nodes of 0.5 too.

**Fix in 0.8.** While a keeper holds a member, its host [says so on the seat's client address](../signs-of-life.md), over UDP. `--lost` asks each seat whose node does not answer.
The expected failure became `a_parked_cell_whose_nodes_are_all_stopped_is_not_lost`. A keeper of 0.7 gives no such sign until it is restarted.

**What the tester of its fix in 0.8 tried.** `--lost` refused a parked cell with no node. It accepted one whose keepers listen on 0.0.0.0 and are dialled at a second address (Z610), and, as stated, one whose keepers are still of 0.7.
