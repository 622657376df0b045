# Sharing a node between honest hosts and floods

## The problem

A node's client port is open to 2,000 hostile hosts, some directly and most mixed together on a gateway's link. A replayed request has a true
MAC, and a hello costs 0.4 ms before anyone knows who sent it.

## Requests

| Option | Why |
|---|---|
| A fixed cap for each machine | Rejected: one that stops a flood also stops a busy host in a small fleet. |
| A queue for each machine, served in turn | Rejected: it costs every write, and requests wait in Raft's pipeline, not at the door. |
| **Half of the places for anyone, half for those below an even share** | Two counters, by link and by attested machine. Nobody is refused until the node is really short. |

That bounds memory, but replays within a share would still fill the log. A repeat cannot be dropped, since its first reply may have been lost. So
a door remembers each launch's highest serial in a lossy table, and rations what is not newer. The table costs 0.2 µs a write.

The door's own tests found a fault here. Budgets were kept by a link's slot, so a new link inherited the debts of a flooder that had just hung up.

## Hellos: two wrong guesses

Twenty hosts flooding every node and a gateway, beside 200,000 writes a second, on 19 cores of a shared machine. One run each; for the last row the mesh had 9 of those cores to itself.

| Defence | Greeters' CPU, all nodes | Other hosts' p99 |
|---|---|---|
| No flood | | 5.9 to 7.1 ms |
| A bounded queue, shared fairly by link, on threads of low priority | 11 cores | 963 ms |
| **Two lanes** (f9aecea) | 0.85 cores | 11.7 ms |

The first guess was that a bounded queue is enough. It bounds the memory and not the work, and a low priority did not save the other threads.
The second, dropped on paper, was to refuse hellos from a link that had sent bad ones. One host behind a gateway could then stop every boot
through it. So nothing is refused for its record: a link earns the fast lane with launches that are attested and new, and all else goes through one
thread that rests after waste. At the full 400,000 writes a second on a quiet machine, the flood took the p99 from 17, 13, 16 ms
to 31, 40, 25 ms, and a zone's 15,000 boots took 5.0, 2.6 and 2.2 s.

## Resting a link

Junk costs a read and a MAC, so a link that sends nothing else is left unread for 5 ms after each full turn. Judging each turn alone was
wrong twice. One true request would excuse a turn of junk, and a gateway whose hellos were being shed would be rested with
the writes behind them. A link now saves up its useful parcels and pays for its turns.

## Floods of valid work

Lanes and rations stop what is forged or replayed. But a genuine machine may launch enclaves or raise alarms without end, and each costs a handshake or a
Raft entry at every voter. The fixed cap that we had rejected for writes suits this work, since no real host needs much of it. It applies only while
another machine is being served, so a single host that fills a new cell is not held back.

| Where to count | Why |
|---|---|
| In the core, which knows who owns what | Exact, but the core would still pay for every request that it sheds. |
| By link | A gateway's link carries hundreds of hosts. |
| **At the I/O thread, by attested machine** | It learns from the core's answers which launches are owners, at one bit each, so a flooder's neighbours on its own host go on writing. |

A hello is judged by the machine that it names, before any signature is checked, and charged only once it has proved to be a new launch of that machine.
So nobody can spend another's allowance. Hellos stop at half of it, which leaves the rest for the boots that are under way.

A link also used to be rested only after a full turn, so a flooder whose packets were read as they came was never rested. It now pays by the byte.

Measuring each thread during floods showed two holes. The rates were kept by each I/O thread, and a thread that served no other machine took the flooder
to be alone. So with two gateways, one host's alarms were read at 400 MB a second and cost 2.3 cores. The threads now share their accounts, and the same
flood costs under 0.1. And any junk that was marked as a hello paid for its own reading. A hello now earns its link something only once it has proved to
be a new launch.

On separate machines, twenty hosts' junk still raised the p99 1.2 to 1.7 times, and the slowest writes waited between gateways and nodes. We tried a rest that doubles,
up to 160 ms, while a link is of no use ("Rest a link for longer while it sends only junk"). A flood of replayed hellos was then read too slowly ever
to be shed, which a test of floods waits for, so we took it out.

## What is left

A flooder that reconnects gets a fresh link's share, though no fresh machine's. Many links full of bad hellos can fill the slow lane, and a host that
has just started and goes straight to the nodes must then retry until it gets a place. A gateway with a good record is not affected.

## A larger door for the burst after an election

A door held 32,768 requests, and we guessed that shedding the relays' resends was why a killed leader cost over 100 ms. With four times the room, one run each way at 0.8 of Keyhold's load on a busy machine gave
longest waits of 123 and 104 ms for two kills, against 124 and 136 ms before. That is within the noise, and on a quiet machine kills still cost 54 to 111 ms. So the guess is unproven. The larger door stayed, and
needed a limit for each machine to keep a flooder to its old share.

## Replays, once any voter serves

The ration of replays was 25,600 a second for each door, which had been harmless when only the leader took requests. With five voters of three doors,
each replay that passed cost every voter a round. Twenty flooding hosts took the others' p99 from 9 to 20 ms up to 61 to 173 ms, at 120,000 writes a
second. The ration is now 640 a second, and 40 for each machine, and a link that sends only junk rests for 20 ms and not 5.

On a busy machine at 40,000 writes a second, one run each, each second's p99 before and during the flood was 13 to 29 and 36 to 79 ms with the old
ration, and 13 to 21 and 11 to 35 ms with the new. A node's peak memory fell from 72 to 38 MiB.
