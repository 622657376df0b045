# What separate machines showed

The current figures and the machines are in [the performance pages](earlier-figures.md#on-separate-machines). Set-up, recovery, moves and the benchmark in parts all worked
at the first try, and no fault broke a promise. What went wrong was all in the waits. We had expected the hosts' disks to be the limit, and [they were not](host-journal.md).

## A leader runs out of packets, not of CPU

A gateway wrote whatever it had at the end of each turn. On one machine the gateways were saturated, so turns were long and packets full. Given a machine each they kept up, and sent a packet for every
two or three requests. So **adding gateways made things worse**. Keyhold with real disks and 40 gateways:

| A busy link to a node sends | Packets a second into the leader | p50 ms | p99 ms |
|---|---|---|---|
| At once | 146,000, 138,000, 115,000 | 32, 27, 52 | 89, 71, 136 |
| At most every 500 µs (f8087a1) | 72,000, 73,000, 72,000 | 11.2, 10.0, 12.2 | 19.3, 17.4, 22.3 |
| **When it has gathered a fifth of what it has in flight** (361da7e) | 34,000, 37,000, 32,000 | 9.3, 8.4, 10.0 | 15.2, 17.5, 19.5 |

The runs took turns and lasted 8 s, but the last row's second and third lasted 30 s. With 16 gateways the last two rules could not be told apart (p99 20.7 and 23.2 ms, one run each).
The third was chosen because it needs no tuning for the number of gateways: as the leader slows, more is in flight, and packets grow. A quiet link never waits.

Our next mistake was to cap the wait at 2 ms, as a safeguard. With 80 gateways the cap decided every packet, and the rule could no longer back off.

| Longest wait to gather | Four cells at 4,000,000/s | A cell at 400,000/s, after 3 to 4 s cut off (one run each) |
|---|---|---|
| 2 ms | p99 1,090 and 1,303 ms | Still behind 7 s later, with waits up to 1.8 s |
| **10 ms** (4ebb1c5) | p99 99, 84, 111 and 50 ms | Caught up within 2 s |

Four cells still wait longer than one, since each leader has four times the links. Two ways round that were not tried: a second tier of gateways, and placing a rack's volumes in one cell.

## "Busy" overtakes the answers

When the leader was cut off, nearly all writes waited under 200 ms, and a few hundred waited up to 510. We first suspected TCP's 200 ms retransmission timer. The new leader's
metrics showed that it had shed 25,000 requests in bursts after elections, but a shed request is resent within 100 ms, so that was not enough either.

"Busy" comes back at once, while the answer to the same program's previous request waits for a majority. That answer reset the resend timer, and the shed request then sat out the full 400 ms.
Now such an answer sends it again (2ceac46). The longest waits for a leader cut off both ways, or from its peers, went from 398 and 443 ms to 273, 230, 194 and 263.

## A deaf leader

With only the packets *to* the leader lost, 70,000 and 39,000 writes waited over 250 ms, and up to 563. Its heartbeats still got out until TCP's window closed, so no follower saw any silence, and
Raft's own check of the quorum takes a second.

Now a leader that hears no majority for 100 ms steps down, and its next pulse tells the followers not to wait for silence. Shortening Raft's check alone would have put the two
timeouts end to end. The price is an election when a majority of followers stalls for 100 ms, where the leader used to wait. The one repeat on the leader had a longest wait of 234 ms (3060b6e).

A leader that is cut off both ways still misses 250 ms, by up to 38 ms and for between 5 and 283 writes of the 400,000 in that second. The election takes about 150 ms, and the rest is the backlog draining. We did not trace those last writes.

## The floor flattered us

Each part of a fleet measured the floor at once, on five lanes. With 40 parts that was a load on the leader: the floor's p99 read 9 to 18 ms, and 4.5 to 5.8 ms from one machine alone. Against the first,
Keyhold's p99 was within 2.5 times the floor and met its target. Against the second it misses. The parts now share the lanes, which still reads 7 to 8 ms, so the published ratio uses the lone floor.

## Smaller things

- `order move` noted a move in the register when the cell accepted it. If it then timed out, running it again found nothing to do and exited 0 with volumes still in transit. It now waits for them.
- With 16 parts, `--history-every 400` sampled only part 0, and `check` rightly failed the other parts' empty histories. Take a prime.
- One run of moves ended with every volume unbootable. Our own script had stopped all the nodes for the next run six seconds early.
- Handing over with a permit goes to the follower that is furthest ahead, so leadership cannot be steered to a chosen seat: 40 permits never reached the one that we wanted.
