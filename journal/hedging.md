# Hedging

**Partly replaced** by [one rule for hedging](hedging-storms.md).

## The problem

Any voter can ack, so a failed node or gateway costs only the time that a relay takes to go elsewhere. Probes took 140 ms to give up on a silent
link. A fixed, short timeout would be quick, but a prototype that had one collapsed under overload. So a relay *races* a few late requests on
another link, leaves a link that loses, and pays for each copy from a budget that only answers fill. [The manual](../crates/host/relay/src/design.md#hedging) has the rules.

## Failing over

These are the longest waits of the real relay on a made-up clock (`crates/host/tests/relay/hedging.rs`), where a write takes 2 to 4 ms.

| Change | Why | Result |
|---|---|---|
| An agent waits 4 ms longer than a gateway | A frozen node made agents hedge and blame sound gateways | Two frozen gateways cost 31 ms, which failed the test |
| Races that start together go to different standbys, and one clear loss ejects | The first standby may have failed too | 15 ms for one or two nodes, 19 to 26 ms for gateways |
| A relay waits longer as its savings run low | On a starved machine agents spent their whole budget on jitter, and two frozen gateways then cost 325 ms | After 15 s of stalls, a frozen gateway costs 28 ms and not 87 |
| A request stays watched unless one sent 5 ms later is answered, and the agent's extra wait is 2 ms | On real machines a gateway that was cut off cost 55 ms. A gateway answers out of order, and an overtaken request was hedged only after a new one had been late too | Such a request is hedged on time. That it explains the 55 ms is inferred, not measured |

With real processes, 40,000 programs made 120,000 writes a second on a 32-core machine whose host took up to two cores away (b89407d, one run each).
No write failed.

| Workload | p99 ms | Longest ms | Where the slowest writes waited | Hedged |
|---|---|---|---|---|
| `one-node` | 9.4 | 50 | In a stalled fleet thread; under 4 ms from the gateway on | 0.4% |
| `two-nodes` | 11.5 | 146 | The same | 0.6% |
| `gateways` | 58 | 224 | Mostly the same, but one waited 132 ms at its agent with two gateways frozen. We suspect a budget spent on the stalls | 3.3% |

## Links that half work

A gateway that was frozen for 300 ms in every 600 cost waits of 291 ms. Three rules combined. An agent went back to the gateway as soon as it spoke.
Each new freeze then cost hedges and trials, more than a quiet agent earns. And with no budget left, the only way out was the probe's timeout, which
the gateway's own slowness had raised to 600 ms. So the budget, which is there for overload, was also deciding how soon a plain failure was left.

| Option | Result |
|---|---|
| A larger budget, or free hedges while an agent has under 16 requests unanswered | Not built. 2,000 agents with 16 each are 32,000 copies, just when the cell is behind. |
| Refund a hedge that ejects a link | Built, and dropped at once. In an overload of nodes with unequal speeds such wins are common, and hedges rose to 5.6% of answers, past the test's bound. |
| **Race a probe, which costs the cell nothing, and relieve a link that misses it for free** | Under 30 ms on the made-up clock, at 20 to 70,000 writes a second, with the budget spent beforehand |

A link's patience now comes from how slow its *rivals* have been, so one that flaps earns none, and gateways that are all overloaded still get a lot.
The first try allowed a link once its rivals' delay. Gateways that answer in bursts were then left in turn, at 13% extra requests, so it is twice that.
A link that is ejected again soon stays out three times as long, and trials leave three quarters of the savings.

With 10 ms between zones, a zone's two frozen nodes cost 103 ms. The first hedge went to the other frozen node, the second to the next zone, and only its
answer moved the rest. A probe of a near node is overdue after 3 ms however long a write takes, so all requests now leave once, at about 22 ms.

Junk is never answered, so it was always late and drew most hedges. A relay cannot tell it from a request. But each client may now have only 16 copied
envelopes unanswered, and one more for each 20 answers. Real requests give their places back within milliseconds, and junk holds them for 5 s.

On real processes (one run each, on a machine whose host took up to 2.4 cores from the first column's runs):

| Longest wait | Before | After |
|---|---|---|
| `stutter` at 60,000 writes a second, while the gateway is frozen for 300 ms in 600 | 325 ms | 57 ms, and 44 ms before the fault |
| `far-zone-freeze` at 40,000 | 66 ms | 51 ms, and 38 ms before the fault |

[A host that forges answers](forged-answers.md) is as quick as a sound one, and needs another cure.

## After a hiccup

On separate machines the stuttering gateway still cost 148 to 306 ms, most of all in its first pauses. Traces of slow requests on one busy machine showed two waits in a row.
A link was probed only once a request was late, and jitter had stretched that to 30 or 50 ms. The probe was then given twice the rivals' *slowest* probe of five seconds.
So one hiccup of every link left only the budget, which the same jitter had spent. On the made-up clock, a hiccup of 150 ms before a freeze gives waits of 217 and 283 ms.
We took that for the whole cause, and it was only half: see [below](#the-hiccup-was-our-own).

| Patience with a silent link | After the hiccup | Extra requests, when overloaded gateways answer in bursts |
|---|---|---|
| Twice the rivals' slowest probe | 283 ms | Under 10%, which is the test's bound |
| Twice their median | | 21% |
| That, or a stall of theirs for three times its length | | 19% |
| **The median, until the relay has moved 80 ms of its traffic; then the slowest** | 19 ms | Under 10% |

The probe now leaves 7 ms after an agent's answer is due, or 2 ms after a gateway's. With 10 ms between zones, a zone's freeze went from 47.5 to 43.9 ms on the made-up clock. Of that,
36 ms are the write that was under way and its repeat in the next zone.

Quicker verdicts are more often wrong. With random stalls of up to 25 ms they raised the p99 between far zones from 16.4 to 20.6 ms, since an ejection lasted 50 ms or more. A link that
speaks again within 20 ms is now taken back at once, which gave 16.3 ms. That test found an older fault too: probes of a late link were timed as its distance, so after eight
hiccups a near gateway seemed far, and lost two thirds of its agent's requests.

Junk had two more ways to matter. A failover hedged all the junk that the link held, which took two thirds of the budget, and a trial could be made with junk. Either kept a node
that had recovered out of use for seconds.

### The hiccup was our own

With all that, separate machines still gave 157 and 186 ms, both just after the *second* pause began, and spent at the agent. Three other stutters gave 63 to 77 ms, each 120 ms into the
first pause, and spent on the link to a sound gateway. At 100 ms an agent passes a silent gateway over, and looks for another standby. It counted no gateway as a standby until it had dialled it, so it
dialled them all: 125 agents opened some 1,600 links at once, through the machine's one tunnel. That burst stalled the standbys. By the second pause they had a slow probe on record and the agent had spent its budgets.

The stages and moments were measured, the dialling was found by reading, and a test on the made-up clock shows each half. An agent now dials one gateway at a time while another serves. And a rival's slowest probe counts only
if it is at least half of the silent link's own. Six stutters on the same machines then gave 28 to 41 ms.

### The slowest 1%

The simulator runs the real nodes and relays for 60 hosts and 6 gateways, and stalls some process for up to 12 ms about thirty times a second. These are p99s over 4.2 s of a
fault, as multiples of the steady 11 ms, for six seeds together. The first three columns are from before the last fixes above.

| Fault | As it was | A relapse ejects for 2 s | Hedging after 3 ms, not 7 | A relapse ejects eight times as long | **And a hold-down** | Longest wait |
|---|---|---|---|---|---|---|
| A gateway stutters | 1.07 | 1.00 | 1.09 | 1.06 | 1.08 | 28 ms |
| The leader is cut off | 1.03 | 1.04 | 1.00 | 1.04 | 1.02 | 22 ms |
| It flaps | 1.10 | 1.05 | 1.04 | 1.06 | 1.05 | 22 ms |
| It slows down | 1.10 | 1.11 | 1.08 | 1.07 | 1.13 | 21 ms |
| Two nodes are cut off | 1.25 | 1.24 | 1.25 | 1.28 | 1.29 | 24 ms |
| Two flap together | 1.30 | 1.26 | 1.28 | 1.33 | 1.20 | 24 ms |
| Two simply freeze | 1.38 | 1.35 | 1.32 | 1.37 | 1.26 | 23 ms |

The hold-down keeps a link out until it has passed trials for longer than it was ill, or for 0.7 s, so a node that flaps costs one failover and not three. Differences under 0.1 are
within this test's noise. With real processes on a quiet machine, two nodes that flap gave 1.15 and 1.09 times without it, and 1.04 and 0.97 with it. On a busy one, it was 2.6 without, and 10 and 24 with, in runs whose calm seconds were slow too.

No relay can mend what is left of the last three rows. With two of five away, every write needs all of the other three, so it feels each of their stalls, which a majority otherwise hides.
The first run of this test showed 3 to 4 times and 95 ms. That was the simulator's own fault: its launches' ids end in zeros, which a node's table of repeats took for an empty slot.

## Overload

A budget for hedges was not enough. With five nodes and two gateways on one core, a burst from 20,000 to 370,000 writes a second for 4 s failed
807,135 writes, and the cell did not recover. Release 0.1 failed none. There was one run of each, on a busy machine.

| Tried | Failed writes | Recovery |
|---|---|---|
| Fewer resends on timeout (each of 2,000 agents could send 640 a second), and larger reads of answers | 911,239 | None |
| **Also, more patience with a link that has lately been slow to speak** | 0 | 2 s after the burst |

The first was a wrong guess, though it stayed. The gateway's own counters showed few resends and a turn of 200 ms. That is longer than an agent
waited for a probe, so agents took each gateway for dead in turn and moved all their requests to the other, and no budget covered those moves.

With two cores for the mesh and a burst from 40,000 to 440,000 a second, no write failed, 194,000 to 495,000 were acked in each second of the burst,
3.6% were hedged, a node held 52 MiB at most, and the p99 was normal from 1 s after the burst. Release 0.1 acked 197,000 to 525,000 and held 87 MiB.

## A leader that clients cannot reach

It no longer stops programs, but operators' orders go to the leader. So a leader that has heard no client for 6 s hands over to a voter that hears
them steadily. One call to every node must not count as steady, or each `status` of an idle cell could start an election.
