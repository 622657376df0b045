# Where a boot storm waits

## The problem

A relay moved a hello to another node after 0.5 s. If that node said "busy", the relay passed it on, and dropped the first node's welcome when it came.
So once queues were longer than 0.5 s, most handshakes were thrown away, and the retries kept the queues long.

Mending that alone is not enough. A node's queue held 512 hellos and shed the rest, and each program tried again every 100 ms. So a launch's luck, and not
its age, decided whether it booted, and 30,000 waiting launches sent 300,000 hellos a second.

## Options

| Where launches wait | Why |
|---|---|
| In a long queue at each node | A node cannot tell that a launch has given up. Under a lasting overload it would serve only the dead. |
| At gateways, with a window for each node | Dropped on paper. Nodes do not answer a hello that they cannot read, so a little junk would hold every window. |
| **At agents, with a window for each cell** | An agent sees its programs leave, and junk there harms only its own host. |

The window grows by one for each prompt welcome and halves for a slow one, so the cell holds about one hello for each waiting host. A node's queue has room
for that, and sheds only after 1 s, which is before any relay sends a copy. A gateway takes 64 from a host, so agents of 0.2 still get their share.

Oldest first is right while every launch can still be served. Past that it is the worst order, since each welcome comes just too late. Relays do not know
programs' timeouts, so an agent learns one from the first launch that gives up, and then passes over those that could not finish. On a made-up clock, with
launches at three times the cell's capacity for fifteen timeouts, at least 95% of its handshakes end in a boot.

## What a handshake costs

A node spends 0.4 to 0.65 ms on one, most of it in three X25519 multiplications that the Noise pattern needs. Remembering the signatures that tokens share
removed what else was repeated. With four threads a node, 15,000 boots at half of Keyhold's load took 1.5 to 1.9 s and six of the mesh's 16 cores, and
running programs' p99 in that second was 150 ms, mostly spent waiting for a core at gateways and I/O threads. Low priority did not prevent that, and nor
did yielding after each handshake. We then gave a node's handshakes one core ("Give handshakes one core while programs are writing").

Separate machines showed that the handshakes' own cores were not the point. With cores to spare, a cell finished the storm in 0.76 s, and everything else
that a boot needs came at that rate too. So a node now welcomes 1,000 launches a second while programs write, and drops the limit after 4 s, since a
larger storm would otherwise outlast its launches' timeouts. A whole fleet that booted together was at first paced too, for the sake of its own first programs, so
only programs that ran before the storm count. At Keyhold's load, on a noisy set of machines whose steady p99 was 13 to 29 ms, and about 18 in the median second:

| 15,000 boots at once | Longest boot | p99 of the storm's seconds, ms |
|---|---|---|
| No pace (two runs) | 0.76 s | 74, 81 |
| Paced, first run | 3.0 s | 24, 23, 21 |
| Paced, second run | 3.0 s | 30, 30, 23 |

That is 1.2 to 1.6 times the median second, against a target of 1.25. The fleet's own boots share its machines with the gateways there, and we did not
separate the two.

With the mesh on two cores of a busy machine, 6,000 boots at once took 2.3, 2.8, 3.3 and 2.7 s. Offered at three times that rate they took 3.5, 2.3, 2.4
and 2.3 s, and none failed. A storm that outlasts the timeout has been run only on the made-up clock.

## The second loop

We expected that to be all. But with the mesh on one core, writes still waited a second during a storm, and with 800 hosts they failed, as they had before.
An agent probed a link that owed it an answer after 40 ms of quiet, and its two standbys with it. A host whose programs all boot hears nothing else, so 800
hosts sent 60,000 probes a second. The quiet that a link is allowed now follows how long its answers take.
