# Seats and snapshots without the leader's link

## The problem

[The design for poor links](poor-links.md) left three holes. The leader alone judged newcomers and sent snapshots, so one
cut link kept a restarted node out for good, and a voter more than 24 MiB behind stopped serving. And a leader that looked
busy was not raced at all, which a flood of valid claims could arrange.

## Who admits a node

| Option | Why, or why not |
|---|---|
| Replace a leader that does not admit a node which the others hear. | Any newcomer's host could cut its link to each leader in turn. |
| Tunnel the leader's link through a third voter. | The leader still chooses and times it all, and its host can reset a link whenever a snapshot flows. |
| Pass the newcomer's heartbeats on to the leader. | The leader would judge them by its own clock. At five times the speed, it evicts every learner of a large cell. |
| **Each voter sends the leader its own opinions.** | They ride on heartbeats. A host that keeps them from its leader has cut the links by which that leader is judged. |

One voter's word admits and promotes. Asking for a majority fails with seven voters, where a hostile leader can lead with
two sound followers and a hostile one. The word of a hostile voter gains little, since a node displaces only the voter on
its own machine. Eviction is the step that does harm, so it takes a majority. No opinion is a reason to doubt a leader.

At first an opinion did not say whom the newcomer would displace. Just after one clone had won a seat, the leader could admit another on a word that was a heartbeat old,
and then evict it, which ended that process. The test of five racing clones caught this once, on a busy machine. An opinion now lapses when the seat's voter changes.

Reading the reconciler as its host would showed two more ways to keep a seat empty.

- Evictions and admissions went before a change of voters, and that waited for any learner that was just arriving. One
  seat's host could supply both without end. The order is now admission, change, eviction, and the wait is bounded.
- A leader whose disk has stalled does nothing but hand over, and its host can make each try fail. In a busy cell the races
  replace it. In an idle one, followers now doubt it after a second.

## Who sends the snapshot

The leader still sends one unasked, so nothing changes on a sound network or below level 3. The member gives a sender
200 ms to begin, and then 200 ms for each megabyte, which is just above the pace at which learners are evicted. If that
runs out, or the transfer starts again, it asks the next peer, and allows twice as long if the last was merely slow.

A plain timeout was our first thought. It would throw away a transfer whenever the member's own link was the slow one, which
an old test forbids. So time counts only while some peer's heartbeats come promptly. We also considered taking two snapshots at
once, and dropped that because it doubles a large cell's memory.

A peer's snapshot is taken by the same rule as its entries: only in the term of its last applied entry, or by a member
whose term is older. The peer then keeps the entries after it, as a leader does.

At first a leader that was asked went by that rule too. A seed with shrunk limits found the cost: a new leader needed a
voter far behind for its first commit, nobody had applied an entry of its term, and the voter had chosen a follower and
so ignored what the leader sent unasked. A leader now answers in its own term.

Four more seeds of 3,000 had the same root. A learner had got its snapshot from a follower, so the leader still meant to
send one, and sent no entries. The learner kept asking peers for a snapshot that none needed to send, and ignored the leader's
meanwhile. Asking a peer now shuts out nobody until that peer begins, and a learner that is stuck fetches entries as a
voter does.

## Busy leaders

The excuse was there to stop needless elections while a cell fills on a machine that is short of CPU. An election is
needless only if nobody is waiting. So a busy leader's silence is still excused, but a late submission is always raced, and
the leader gets fourteen rounds in place of seven. A claim behind a leader that freezes just after an import is answered
within 300 ms, where it took over 500.

## Results

In the simulator, with programs that boot and write throughout, no call failed and no sound leader lost its place:

| 400 cases each | Longest time without the seat | Longest wait | Longest boot |
|---|---|---|---|
| A node restarts beyond a cut or one-way link to the leader, among 3, 5 or 7 voters | 1.1 s | 16 ms | 40 ms |
| It restarts while the leader's host is hostile | 1.6 s | 34 ms | 464 ms |
| Hostile hosts restart their own nodes every 200 ms or so | | 20 ms | 41 ms |

Most of that second is the wait for a voter that lost power to count as unhealthy. With peers' help planted out, the seat
stays empty. The first sweep had one wait of 69 ms, in which a relay sent requests to a machine that had lost power. That
case passed after the relays' next changes, and we did not establish that they were the reason.

The scripted hostile leaders were each run with their defence taken out. One test still passed, because its host lost only
the first handover, so we made it lose them all.

## What is not covered

- A sender can hold a snapshot to 5 MB a second, so a hostile leader can make a large cell's rejoin that slow.
- Below level 3 the leader still decides alone.
