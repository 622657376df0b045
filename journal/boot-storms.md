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

## A storm while nodes are away

With two nodes frozen, 15,000 boots took the p99 to 2.6 to 4.9 times the steady one in their last two seconds, and a write waited 109 to 189 ms when the
nodes woke. We had no separate machines until the changes below were made, so most causes were found by reading, and by counting each thread's processor
time. The figures are for all the changes together.

| Cause | Change |
|---|---|
| The pace was each node's, and ended all at once after 4 s. Three nodes needed 5 s. | The voters that are up share 3,750 a second, and that fades out between 5 and 6 s. |
| A storm far too large for the pace lost its first seconds to it. | Only agents know its size. They keep a hello at the cell for each dozen that wait, and a node speeds up as hellos near a second's wait. |
| Any trickle of boots kept commits going back to back. At a quarter of Keyhold's load, one host's flood took the nodes' cores from 1.2 to 2.2. | Submissions that keep coming share a commit every 6 ms. |
| A write's prompt answer made the wait for a hello look like silence, so each host probed three gateways after every write. One with no writes shunned its gateway after 400 ms. | Hellos have their own allowance of quiet. In a long storm the gateways' time fell from about 1.35 cores to 1.0. |
| A node that woke served as soon as it heard a majority, while it was megabytes behind. | It serves once a majority has answered its roll call and is no further on. |

A field for the storm's size would have been plainer than the agents' window, but nodes and gateways of 0.2 could not read it. The window has a cost: a
storm that is spread over 10,000 hosts looks large, and is hardly paced.

A run at half of Keyhold's load on one 32-core machine told us little. The mesh had twelve cores and used eight, and seconds with no fault reached 70 ms.
It did show that the storm's slowest writes waited at gateways, which led to the probes.

## One pace

A lost zone's 13,333 programs took 3 s to return at 3,750 a second, and a takeover should take 2. The pace had also grown four ramps, a guess at whether programs were running, and
the agents' signal of a large storm. All of those existed because the pace could outlast a launch's timeout. At 15,000 a second it cannot, so they are gone. One rate limit is left, and a
handshake's thread rests only after it has had to wait for a core.

| Three runs of each | 3,750 a second, with ramps | 15,000 a second |
|---|---|---|
| `boot-rush.toml` on one quiet machine: 6,000 boots, s | 2.42, 2.40, 2.43 | 0.71, 0.65, 0.68 |
| The p99 of its worst second, ms. That of the whole run is about 2.7. | 13, 13, 15 | 17, 17, 15 |
| [Thirty machines](where-the-time-goes.md) at Keyhold's load: 13,333 boots, s | 3.07, 3.00, 3.01 | 1.07, 0.85, 0.87 |
| The median machine's p99 in its worst second, ms. A calm run's p99 is 9.3. | 54, 24, 19 | 58, 57, 51 |

**The boots' target of 1.5 s is met. The target that others' p99 at most doubles is missed, and by more than before.** One machine was starved in the first pair of runs.
During the quick storm the voters were 44% idle, yet they made half as many disk writes and sent fewer packets than when calm. So we suspect the node's one thread that both applies claims and votes, but we did not trace it.
Each node also logs a line for each claim. Boots were not made cheaper: a cached public key and Edwards multiplication would save about a fifth of a handshake, and handshakes' threads were not the limit.

## A slow start

One pace made `bad-day.toml` worse: its p99.999 went from between 50 and 58 ms to 144, in one run. We had not run that workload after the change, though its burst of a thousand clones was why
the old pace had [started at a third](bad-day.md#the-spare). A boot costs the cell about 0.6 ms in its handshake, by a profile, so the full pace wants nine cores for handshakes alone. That workload's mesh has twelve, and uses over six when calm.
The same profile found nothing above 4% in the thread that applies claims, so our suspicion of that thread is not borne out.

| Option | Verdict |
|---|---|
| Rest longer after waiting for a core | Not tried. A thread that has just slept gets a core quickly, so it is the others that wait. |
| Set the pace by the number that wait | A node cannot see it. Launches wait at their agents, and a burst and a zone's storm both send about one hello for each host. |
| **Each launch raises the pace for the next** | Chosen. It needs no guess at whether programs are running, and no signal from the agents. |

The pace starts at 1,500 a second. Each launch adds four, and 500 launches are forgotten in each second. These are three runs each on a quiet machine of 32 cores. The day was shortened to its first ten faults.

| | Release 0.6 | One pace (aa6be6ef) | A slow start (28bbb7c1) |
|---|---|---|---|
| The longest wait beside a thousand clones, ms | Not among the worst seconds | 75, 45, 57 | 24, 24, 31 |
| The longest of those boots, s | 0.75, 0.76, 0.76 | 0.31, 0.29, 0.28 | 0.38, 0.36 |
| The short day's p99.999, ms | 27, 23, 114 | 53, 66, 44 | 37, 21, 86 |
| `boot-rush.toml`: the storm, s | | 0.69, 0.63, 0.66 | 0.73, 0.66, 0.73 |
| Its worst second's p99, ms | | 13, 16, 14 | 19, 16, 19 |
| 13,333 boots beside 50,000 writes a second: the storm, s | | 1.69, 1.32, 1.60 | 1.48, 1.64, 1.59 |
| Its worst second's p99, ms | | 54, 23, 28 | 18, 28, 24 |

The machine's one disk stalled for 44 to 86 ms in the runs that gave 114, 66 and 86. The last of those also ran with `--breakdown`.
**Bursts are mended, and storms are not.** `boot-rush.toml` got a little worse, and a storm still raises the others' p99 four- to sixfold. On one machine a zone's storm is bound by the cores, and not by the pace.
By arithmetic, the slow start takes the thirty machines' storm from 0.9 s to 1.3, which we did not measure.
