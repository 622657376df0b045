# TCP or batched datagrams between agents and gateways

Nearly nine tenths of a gateway's time is in the kernel, on one small packet for each write in each
direction (see [gateways](gateways.md)). `recvmmsg` and `sendmmsg` promised to cut that.

## What was built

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

## Why TCP stays

Datagrams are the faster: a quarter less CPU at the gateways, a lower median, and twice the load on
a machine that is short of packets. They lose on what matters more here.

- **Floods.** All hosts share one socket, so a flooder fills its buffer and others' requests are
  dropped. With TCP the gateway simply stops reading that link. This was reasoned, not measured.
- **Overload.** TCP packs more into each packet as it falls behind. Datagrams have no congestion
  control, and left a quarter of the requests unserved.
- **The slowest 1%** was no better on one machine, and it is the figure that counts.
- A fleet that is sized for datagrams cannot survive falling back to TCP, and gateways are easy to add.

Look again if gateways become the main cost. It would take exact loss detection by sequence
numbers, congestion control, and a socket for each host.
