# A DNS outage stopped a cell

Status: fixed
Found by: trying ordinary faults of infrastructure

**How it showed.** With the name server down, 1.5 s of silence between the nodes stopped the cell until the name server came back. No address
had changed. A crashed node could not restart meanwhile, and moves stopped.

**Cause.** Five places looked names up, each in its own way. A node's dialler, its sender of moves and the supervisor did so at every attempt, and
waited for the answer. Only relays and the operator's tools kept what they had found. A relay looked a gateway up only when it first dialled it,
so a standby's name could be unknown when it was needed.

**Fix.** `serve/src/endpoint.rs` is the one place. It keeps each name's addresses for the whole process, and looks names up again on other
threads. A caller waits only for a name that has never had an address. Ports of one name share its record.

A restarted node is a new process, which knows nothing. So its supervisor looks up the peers and every cell's client ports every 10 s, and
sends them to the node as `Instruction::Learn`. A node takes any address from its host anyway, and attests whoever answers.

**Rejected, on paper.**

- *Rely on the peers to dial the restarted node.* They do not know a seat that was added after their launch, and two restarted nodes would never link.
- *Numeric addresses in the node's settings.* The node would not follow a name that moves.
- *A new field in the settings.* A node of 0.4 refuses unknown fields, and a supervisor launches one during a rollback.

**One wait stays.** A node keeps its listening address for a whole launch. So the supervisor gives a fresh lookup of each of its two ports 50 ms before it takes the old address.

**Tests.** `a_cell_follows_a_name_that_moves_and_outlives_its_name_server` in `crates/cli/tests/cluster/relays/names.rs`.

**Cost.** Each supervisor asks for each seat's name every 10 s. A name that is deleted from DNS is still dialled at its last address.

## A start during the outage

A new relay or supervisor knew no address. Each now keeps a cache with a file for each name, written by a thread of its own and not in the node's data directory, which may hang.
It is used only once a first lookup has failed or taken 2 s. Using it at once was rejected: a restarted relay would link to a name's old address and stay there, and a node would try to listen on it.
The test is `nodes_and_relays_start_during_an_outage_of_the_name_server`. A name that the machine has never looked up still needs `/etc/hosts`.

**What the tester of that work tried, before any later mending.** Three nodes and an agent restarted while their name did not resolve, and a damaged cache did no harm. But an old entry makes a running relay drop a working link (X293).
