# Hedging

## The problem

Any voter can ack, so a failed node or gateway costs only the time that a relay takes to go elsewhere. Probes took 140 ms to give up on a silent
link. A fixed, short timeout would be quick, but a prototype that had one collapsed under overload. So a relay *races* a few late requests on
another link, leaves a link that loses, and pays for each copy from a budget that only answers fill. [The manual](../docs/operate/relays.md#hedging) has the rules.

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

What is left: a host that forges replies, or says "busy" to everything, is as quick as a sound one, and a relay holds no key to tell. The requests that it
takes wait for the program's own resend, 100 to 400 ms later.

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
