# TCP or batched datagrams between agents and gateways

Nearly nine tenths of a gateway's time is in the kernel, on one small packet for each write in each
direction (see [gateways](gateways.md)). `recvmmsg` and `sendmmsg` promised to cut that.

The first try lost to TCP, and [the second](#the-second-try-which-stayed) is in the product.

## What was built first

Commit 953c637, removed by 1005480. Requests and replies travel as datagrams of at most 1,200 bytes
beside the TCP link, which keeps handshakes and probes, so nothing is fragmented. The gateway gives
each agent a random ticket over TCP and answers only datagrams that carry it from that agent's
address, so a spoofed source draws nothing. A request that is 25 ms late is repeated over TCP, and
the agent then stays on TCP for 200 ms.

## One machine

`keyhold.toml` cut to 5 s, on a 32-core machine that ran nothing else, in turn, three runs each.

The first version gained nothing (16.1 to 20.0 µs against 16.7 to 18.7). We had taken lateness for
loss: any hiccup sent the whole fleet back to TCP, which made it later still. These rows repeat
after 400 ms instead, which shows the datagrams at their best. The last two pause 150 µs between turns.

| | p50 ms | p99 ms | Gateways' cores | Mesh CPU-µs a write |
|---|---|---|---|---|
| TCP, 4 gateways | 10.4, 8.4, 8.2 | 69, 19, 17 | 4.0 | 17.2, 17.2, 17.3 |
| Datagrams, 4 gateways | 4.4, 4.3, 3.8 | 18, 21, 28 | 3.9 | 17.8, 18.0, 17.2 |
| TCP, 7 gateways | 4.8, 5.0, 5.0 | 10.5, 10.0, 10.7 | 6.1 | 23.0, 23.3, 23.8 |
| Datagrams, 6 gateways | 3.8, 3.5, 3.5 | 43, 6.4, 37 | 4.6 | 20.3, 20.3, 20.2 |

## Separate machines

Two real gateways and an echoing stand-in for the leader on one 8-core VM; 2,000 real agents with
skewed Poisson traffic on four others; MTU 1,500; the 25 ms version. The VMs' traffic goes through
a software tunnel, which was probably the limit. Each figure is the worst of the four machines.

| Writes a second | TCP: p99 ms | Datagrams: p99 ms |
|---|---|---|
| 50,000 | 4.8 | 3.3 |
| 50,000, with 1% loss | 35, 36, 34 | 29, 31, 30 |
| 75,000 | 352 | 11.5 |
| 100,000 | 1,060, 693, 666 | 3.4, 7.0, 3.5 |
| 130,000 | | 5.7 |
| 200,000: share busy or unanswered 1 s after the end, all machines | 0%, 4% | 29%, 26% |

At 100,000 a second the gateways' machine spent 36 to 38 µs a write with TCP, and 25 to 28 with datagrams.

## Why TCP stayed then

Datagrams are the faster: a quarter less CPU at the gateways, a lower median, and twice the load on
a machine that is short of packets. They lose on what matters more here.

- **Floods.** All hosts share one socket, so a flooder fills its buffer and others' requests are
  dropped. With TCP the gateway simply stops reading that link. This was reasoned, not measured.
- **Overload.** TCP packs more into each packet as it falls behind. Datagrams have no congestion
  control, and left a quarter of the requests unserved.
- **The slowest 1%** was no better on one machine, and it is the figure that counts.
- A fleet that is sized for datagrams cannot survive falling back to TCP, and gateways are easy to add.

## The second try, which stayed

Gateways became the main cost: 7 cores at Keyhold's load, against 4 for the nodes. A profile put three quarters of their time in the kernel, spread thinly
over TCP's own work, so only fewer or cheaper packets could help. We had written that datagrams would need sequence numbers, congestion control and a socket
for each host. They need none of these, if they are only ever a first try beside TCP.

| Objection | Answer |
|---|---|
| Overload | An agent has at most 16 requests out as datagrams, and one that is late moves its link to TCP. So an overloaded fleet is a TCP fleet. |
| Lateness was taken for loss, and kept the fleet on TCP for 200 ms | It still is, since both call for the same thing. But the link returns after eight replies and one echo, so a stall costs little more than its own length. |
| Floods | A socket for each host would give up batching, which is the gain. The one socket goes deaf when it is flooded, and agents use TCP. |
| A fleet sized for datagrams cannot fall back | True. The manual sizes gateways for TCP, and the gain is spare CPU and shorter waits. |
| Forged sources | The key comes over TCP, and is good only from that link's IP address. So a host can point replies only at itself. |

Half of Keyhold's load for 8 s with three gateways, on a 32-core machine that ran nothing else, in turn:

| | p50 ms | p99 of the median second, ms | Gateways' cores | Nodes' cores |
|---|---|---|---|---|
| TCP | 3.3, 3.2 | 5.4, 5.6 | 2.7 | 3.4 |
| Datagrams | 2.8, 2.5 | 4.8, 3.9 | 1.8 | 3.4 |

The cores are from one second of the second run. In the first run with datagrams the fleet itself stalled for 300 ms, which we did not trace.

Separate machines gave much less. These are twelve gateways on a noisy set of 8-core VMs, whose traffic goes through a software tunnel, against release 0.2:

| | Release 0.2 | With datagrams |
|---|---|---|
| Keyhold, gateways on their hosts' machines: gateways' cores | 6.6, 6.8, 6.6, 6.8 | 5.8, 6.1, 5.7 |
| The same: p99 ms | 15, 19, 21, 16 | 19, 16, 18 |
| Half of that load, gateways on other machines: gateways' cores, and p99 ms | 3.3, and 35 | 3.6, 3.7, and 34, 35 |
| All of it, on other machines, which the tunnel could not carry: p99 ms | 836 | 426 |

So the targets of 0.6 times the CPU and 0.75 times the p99 are missed there. It is not the fallback, since 96% of requests came as datagrams. Half of a
gateway's time is now in `sendmmsg`, which pays the network's whole path for each reply, and a host has no two replies to pack. What is left to try is fewer
packets, by holding a host's requests for a while, which would spend the wait that programs care most about. [That was tried next](gateway-turns.md).
