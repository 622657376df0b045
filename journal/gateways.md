# Hosts straight to the leader, or through gateways

**Partly replaced** by [any voter acks](quorum-writes.md) and [hedging](hedging.md): relays now send to any near voter, and not to the leader.

A host makes about 200 writes a second, so it has nothing to batch, and each write is a packet in
each direction. Someone must take 400,000 of them a second. An agent can do either (`--cell` or
`--gateway`), so both stay in the product and there is no loser to remove.

## Measured

`keyhold.toml` cut to 5 s, on a 32-core machine that ran nothing else, variants in turn, three runs
each. `bench --gateways N` chooses.

| Way | p50 ms | p99 ms | Mesh CPU-µs a write | Cores: gateways + nodes |
|---|---|---|---|---|
| On 204dba5, while the machine's host took about 3 cores away | | | | |
| Straight to the leader | 15.7, 21.9, 21.0 | 56, 46, 43 | 14.7, 14.2, 14.3 | 0 + 5.7 |
| 4 gateways | 14.5, 28.2, 28.7 | 56, 56, 57 | 18.7, 17.1, 16.7 | 3.8 + 3.0 |
| On f9aecea, undisturbed | | | | |
| 4 gateways | 10.4, 8.4, 8.2 | 69, 19, 17 | 17.2, 17.2, 17.3 | 4.0 + 2.9 |
| 7 gateways, with 150 µs between turns | 4.8, 5.0, 5.0 | 10.5, 10.0, 10.7 | 23.0, 23.3, 23.8 | 6.1 + 3.3 |

We expected gateways to save CPU. They do not: a host's packets cost the same wherever they end, and
the extra hop adds about 3 µs. What they buy is that the cost can be spread. The leader is one
machine, and on separate machines one 8-core VM took only 50,000 to 75,000 unpacked writes a second
(see [transport](transport.md)). So small fleets go straight to the nodes, and large ones use gateways.

A saturated gateway does not collapse, since more requests then share each packet, but waits grow.
Four are too few for this load on this machine. Neither way reached 12 µs a write there.

## Where a gateway's time goes

By `perf`: 66% in `send`, most of it the receiver's half of TCP, which loopback runs on the sender's
core; 20% in `recv`, half of that sending bare acks; 4% in `epoll_wait`; about a tenth in our code.

| Tried | Result |
|---|---|
| io_uring | Not built. It could save `epoll_wait` and the entry into the kernel, about 7%, and needs `unsafe`. |
| Sleeping 150 µs between busy turns | No gain on one machine: p50 15.1, 28.2, 28.7 ms and 18.3, 16.6, 16.7 µs, beside the first "4 gateways" row. A saturated gateway never sleeps anyway. Between machines, pacing the upstream link alone does pay (361da7e). |
| Reno instead of BBR | No gain: 18.5, 17.0, 16.8 µs. |
| Reading at most 32 clients between flushes | No gain that a shared machine could show: p50 6.2, 4.0, 6.1 ms against 6.0, 4.6, 5.5. |

## Failing over

Relays hold a link to every node and nodes announce who leads, so a frozen leader needs no timeout
at the relay: the next one announces itself. Timeouts are only for a silent gateway, and they time a
probe, not a request, so a slow disk is no alarm. Two tests found holes in the first version: one
outage can take both gateways that an agent holds, and both may be alive but cut off from the leader.

The longest wait at half of Keyhold's load with 3 gateways, one run each, on 20 cores of a shared
machine. No write failed.

| Fault | Longest wait |
|---|---|
| Leader killed | 33 ms |
| Leader frozen | 152 ms |
| Leader cut off | 154 ms |
| Gateway killed | 60 ms |
| Gateway frozen | 147 ms |

At the full load with four saturated gateways, on 204dba5, a frozen leader cost 584, 499 and 567 ms,
and the p99 of the worst second was 244, 215 and 244 ms. The cause of that tail was not isolated.

## Floods

A gateway holds no key, and a node cannot pause a gateway for one flooder. A cap on unanswered
parcels does not help against replays, which are answered, and a flat rate would limit a hot host.
So a gateway charges each parcel to its link and refunds it when the mesh replies; the node rations
replays. With 10 flooding hosts at half load, the others' p99 was 10 ms (one run, shared machine),
where it was 7 to 10 ms in the better runs without them. A host that opens many links gets an allowance for each.

## How many gateways, and more doors instead

Keyhold's load for 5 s on a quiet 32-core machine, three runs each, at `1fd834f`. The last two rows raised the leader's door threads from three to eight (six on nine cores), a one-line change that we did not keep.

| Set-up | Mesh cores | p50 ms | p99 ms | Mesh CPU a write |
|---|---|---|---|---|
| 6 gateways | 12 | 3.0, 4.1, 5.2 | 5.4, 7.9, 21.9 | 21.5 to 22.8 µs |
| 8 gateways | 15 | 3.4, 3.6, 4.7 | 8.4, 12.7, 39.7 | 27.3 to 27.7 µs |
| Straight to the leader | 12 | 2.9, 3.4, 3.7 | 6.8, 9.6, 11.0 | 19.4 to 21.1 µs |
| Straight to the leader | 9 | 3.5, 5.0, 5.5 | 8.8, 16.0, 22.7 | 17.5 to 19.0 µs |

On one machine a door thread and a gateway are much the same thing: a core that handles packets. Either way, CPU and waits trade against each other, since a thread with room to spare wakes for each
packet and a full one takes many at a time. Between machines only gateways help, because the leader's own network stack fills first. The benchmark now starts a gateway for each 70,000 calls a second,
six for Keyhold, since the wait matters more than the CPU.

Two guesses that changed nothing beyond noise, in two runs each: `reno` in place of the machine's `bbr` congestion control (13.4 to 13.7 µs against 13.6 to 13.8), and huge pages for the fleet's heap.
