# The check of the cell

A model that wrote none of this code read what had changed since release 0.2 in the mesh, the node and the relays. It then
recorded what clients sent and got back while nodes, links and gateways failed. It found no wrong answer and no lost
write. It found two ways in which one host could stall others' programs, and one of them is fixed.

## What was promised, and what was read

| Promise | What could break it | Finding |
|---|---|---|
| An ack has a synced majority, and only the owner gets one. | Large rounds that go first to a near majority; tips raised on another thread; requests taken back from a late submission | Votes are counted as before, and every reader of the tips first works off the queue. |
| Only committed entries are applied. | Entries from any peer | Sound. The argument is below. |
| A node never trusts its old disk. | Records kept as a cache | Each kept bucket is covered by the leader's full hash, and hashed from memory. A stale patch or a doubled record fails that hash. |
| A recovery misses no write. | Checkpoints that rest on files of records | One function changes rows, and it notes each change. A skipped checkpoint keeps its update, a failed log starts from a whole one, and a checkpoint that lacks a file is passed over. |
| A hostile node cannot unseat a sound leader over and over. | Doubts, races, kept pre-votes, handovers | No way found. Each needs a majority or a real vacancy. |
| A minority can do no more harm than by stopping. | Terms; the relays' trust in envelopes | Two faults, below. |
| Datagrams draw nothing toward a third party. | A forged source | A reply needs the link's random key, and goes only to the machine of that TCP link. Anyone can flood the port until agents go back to TCP, as documented. |
| A remembered signature vouches for nothing else. | The cache's key | It covers the public key, the hash and the signature, and trust is decided outside it. |

The comment on peers' entries says that they are an append which that term's leader could have sent. That is so for the
entries, but not always for the commit index, since an entry of term T may be committed only in T + 2. A voter that takes
it while still in T will then tell a stale leader of T + 1 that it matches up to that index. This cannot commit anything.
That voter had not voted in T + 2, and no true holder of the stale leader's entry could have. So together they miss a
majority.

## A voter alone in its term

A voter wins its pre-votes and begins a term. The old leader comes back just before the requests for votes arrive, so the
others ignore them. In plain Raft the leader's next heartbeat to that voter ends this. With that one link cut, the voter
stayed a term ahead for ever. It refused its peers' entries, which were of an older term, and finished no boot. Among three
voters, the leader's host needs only to reset two links and bring one back within a round trip. The simulator's hostile
hosts had not found that moment.

| Option | Why, or why not |
|---|---|
| Take committed entries of any term | It seems safe, but it changes a rule of Raft, and would need a model. |
| **A voter takes up the term that another voter's pre-vote shows, even while it has a leader** | Taking a higher term is always safe. It gives a hostile voter nothing, since an answer to a heartbeat does the same. A removed member's term is still ignored. |

`a_voter_whose_campaign_came_too_late_boots_programs_with_no_link_to_the_leader` failed before the change. The cure waits
for that voter's next campaign, which is about 100 ms away, or up to 2 s if it had long been without a leader.

## A host that forges answers to the relays

This was [fixed later](forged-answers.md). Envelopes between a relay and a node are not authenticated. A relay judges
a node by how late it is, and "busy" is never late. With one near node that said "busy" to everything and four sound ones
2 ms away, the relay's own test network shed 999 of 1,000 writes at 200 a second, and 350,035 of 350,196 at 70,000.

A relay could leave a node that says nothing but "busy". The host would then forge replies, which only the program can
tell from real ones. A whole fix needs programs to tell their relay that an answer was no good, and must keep a hostile
program from ejecting sound nodes that way.

## What clients saw

Each workload was drawn from a seed: 2,000 programs at 20,000 calls a second for 44 s. Every 5 s it had a link fault, a
second fault of a node (a kill onto a kept, old or empty disk, a pause, clones, or another link), a fault of a gateway or
of hosts' networks, crashes, and clones or rollbacks of the hottest programs. Some also froze a third node. Each history
went through `check --healed`.

| Build | Runs | Calls | Faults | Violations | Failed writes | Seeds of the tests from outside |
|---|---|---|---|---|---|---|
| Before the fix, large rounds and the cache | 5 | 4,409,536 | 189 | 0 | 0 | 2, passed |
| With them | 4 | 3,608,754 | 147 | 0 | 0 | 2, passed |
| The frozen code (8746131) | 4 | 3,597,456 | 147 | 0 | 0 | 2, passed |
| Just before the cache landed, merged with it, and with sizes shrunk by hand | 4 | 3,433,185 | 154 | 0 | 0 | 2, passed |

This load is too light for a large round. So in the last row every round went first to a near majority, three changed rows
made a file of records, and a checkpoint came every 256 KiB. That build also recovered a growing cell of 152,000 records
under load, with no violation in 271,562 calls. So did the frozen code, in 284,602. 8,000 new seeds of the simulator passed after the fix.

| Old fault | What was seen |
|---|---|
| A cut link, a slow leader, slow name lookups | Their reproducers pass. With only faults of links, nodes and gateways, the longest of 280 boots took 158 ms. |
| A storm that feeds itself | With the mesh on one core, 6,000 boots took 6.9 s and none was refused. Release 0.2 took 26 s and refused 4,231. |
| A gateway that stutters; floods of valid boots | The longest waits were 46 and 74 ms. A first run of each showed seconds, all in the benchmark's one fleet thread, so it was given four. |
| No leader just after the cell was healthy | Four copies of the two swap tests at once on two cores passed 24 times of 24. |

Some boots in the mixed runs took 1 to 5 s. In the one run that was traced, those were clones that lost and were refused, and
one boot while hosts dropped their own messages. The slowest runs had a fleet that was itself seconds late.

## The changed fault tests

Each was read beside what it replaced, and none had to be mended.

| Test | Why it is as strict |
|---|---|
| `deaf_to` in the mesh's harness, and most `Lag` faults in the simulator, also drop peers' help. | Without that, the voter would no longer lag, and those tests would check nothing. |
| The leader that only its peers reach is given time to hand over. | It must still hand over, and no write may fail. The old form asserted a time. |
| Several nodes may refuse a limited or foreign key's order. | Followers now pass orders on. At least one must refuse, all for the right reason, and none may accept. |
| The storm of hellos | It now asserts the exact order of the first two, and not only that one is among them. |
| Progress with relays that reach every node uses a gateway. | It replaced no older test. It does leave out a quiet agent with no gateway, which [the design's page](poor-links.md#what-is-not-covered) admits. |
| The relays' other tests | Only names and signatures changed. |

## Not reached

- The waits and ratios that the targets name. The machine was shared, with a load average of 30 to 60.
- A hostile host among real processes that picks its moments. Only the simulator and the scripted test have one.
- A rejoin at millions of records, and datagrams over a network that is not loopback.
- The relays' hedging was read for wrong answers and for lying nodes, and not for its timing.

## The second check

Another model that wrote none of the code read all that had changed since the first check. It found no wrong answer and
no lost write. It found two ways in which a restarted node stayed without its seat, and fixed both. Nobody else has read
those fixes.

| What was read | Why it is safe |
|---|---|
| A snapshot from any member | It holds only committed state, and is taken in its sender's term. Two senders' parts of one name are the same, since no record is ever removed. |
| Admission on any voter's word | The leader checks the seat and the level again. A word that is stale admits a learner, or changes voters by joint consensus. |
| Submissions that share a commit | One that waits at the leader is like one that the network delayed. |
| Acks from a record that was kept | It is used only while the state's index is unchanged, and the model catches a planted bug there. |
| Tips copied on write; layers merged in the background | Every reader that decides anything still works off the queue. Only a layer that no snapshot shares is merged. |
| Patches applied in place | That needs each dropped record to be overwritten, so a doubled or extra record forces a rebuild. |
| Spaced syncs; rounds that leave with votes | A vote still waits for its sync. |
| Short replies, complaints and "busy" | The program checks the same MAC as before. The rest changes only where one host's requests go. |

### A sender that has stopped

A joiner took parts from one sender until that sender's time ran out, and time ran only while it had a peer to ask. Below
level 3 it has none. So if the leader died halfway through a snapshot during an upgrade, the joiner ignored the next
leader until it was evicted, which takes five minutes at ten million records. At level 3 it waited up to 3 s for a dead sender.
With nobody to ask it now takes any snapshot, and a first sender that falls silent loses its turn.

The simulator never runs below level 3. A build that was held at level 2 passed 6,000 shrunk seeds after the fix.

### A leader whose disk has stalled and whose clock is slow

`at_length_restarts_are_not_felt` failed in one case. Raft makes no change of members until the leader's disk has the
last. Followers doubted a leader only once it said that its disk had stalled, and it judged that by its host's clock. They
now also doubt one whose disk has lacked, for a second, a change that their own has. That alone did not mend the case: each reset
link had started a follower's count afresh, so the count now stands still instead. The seat is back after 1.9 s, and all
1,200 cases pass.

The new voter serves at once, but `status` shows it as joining until the slow node admits its stall.

### What clients saw

The workloads were drawn as before, for 40 s at 15,000 calls a second, in cells of three or five voters with up to 150,000
dormant records. In the shrunk builds a round of two was large, and checkpoints, files of records and snapshots came often.

| Build | Runs | Calls recorded | Faults | Violations | Failed writes |
|---|---|---|---|---|---|
| Before the fixes | 7 | 4,325,755 | 267 | 0 | 0 |
| With the first, shrunk | 7 | 4,308,913 | 286 | 0 | 0 |
| With the first, at 75,000 calls a second | 3 | 3,055,802 | 151 | 0 | 132,923, in one run |
| About the time of the second | 4 | 2,462,411 | 166 | 0 | 0 |
| With both; one run at 50,000 a second | 4 | 2,895,918 | 177 | 0 | 0 |
| With both, shrunk | 2 | 1,234,963 | 96 | 0 | 0 |

In the run with failures the machine was shared with compilers, and the fleet's own threads were 10 s late. The same seed
failed no write when they were 0.7 s late. We did not trace it further. The driver, which keeps no history, sent three
voters 700,000 writes a second through seven faults, and no reply was wrong. The four scripted reproducers pass, as do 3,000 new
shrunk seeds with both fixes. With the first, the storm on one core refused none of its 6,000 boots.

### The changed fault tests

| Test | Why it is as strict |
|---|---|
| A boot ends at the seventh bad welcome | No bad welcome is ever accepted. The test pins both six and seven, with the same error. |
| A hello that is shed keeps its place | A second gateway must say "busy" first, and the assertions are the same. |
| A machine that floods with launches | It is allowed fewer. |
| A cell is closed only on a node's word | It asserts the exact verdict, and one more case. |
| The simulator's thief | It only gained an attack. |
| Lone agents in the progress checks | They are back with the old limits and the old share of boots, as cases of their own. The long form passes. |
| The pace of packets and of launches | Their figures follow the new constants. One equality became a range of one gap. |
| The ignored sweep of 40,000 shrunk seeds | It is gone, and `sim --shrunk` runs the same seeds. |

Not reached: the targets' waits, on a machine with no idle core; a record of clients while nodes of two releases share a
cell, beyond the upgrade tests; and forged welcomes among seven voters, where three hostile hosts might reach the seventh.
