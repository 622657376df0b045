# Slow voters

## The problem

Two of five voters took 300 ms to sync, and kept their votes beside an idle spare. No write felt it until a third voter died. Every write then waited for a slow disk.
A disk was unhealthy only while one write had waited a second. [An earlier fix](bugs/X391-a-permit-was-granted-beside-a-slow-voter.md) with a fixed limit was undone, since permits heeded it while `status` and spares did not.

## The rule

A disk is slow if its syncs take over 20 ms, and four times as long as those of the quickest majority of the voters. `is_healthy` includes that, so spares, permits, the margin and `status` agree.

| Question | Options | Why |
|---|---|---|
| Beside whom? | **The voters**; the voters and spares | We counted the spares at first, so that one could relieve a slow majority. But hosts with no majority of the votes could then [set the standard](bugs/Z190-quick-spares-take-the-votes-of-a-sound-majority.md). |
| An idle node's times are old | Each node writes to its own log; **the leader proposes an empty entry, four times a second while any disk looks slow** | It needs no new record, and it times the spares too. Without it, an idle cell blames a mended disk for ever. |
| A slow spare | Never ready; **it costs more than a slow voter, and less than a dead one** | It must not trade places with a slow voter. But any vote is better than a dead one's. |
| When a verdict changes | At once; **after the times have gone against it for a second** | That is when a stall counts too. One quick sync then does not forgive a slow disk, nor two slow ones make `status` flap. |
| Who takes the lead from a stalled disk | Two fixed times, 200 ms and 3 s; **a voter whose syncs take under a quarter of the leader's wait** | The same ratio serves, and both constants go. |

The rule applies from level 7, since a leader of 0.6 would not refresh the times.

Our first version called a lost voter "slow" only while it looked slow. As a disk was mended, the leader's verdict cleared before the other voters' opinions did. For that moment the voter cost as much as a dead one, and a slow spare took its vote. Now a lost voter is cheap for as long as it still syncs.

A disk that is slow only under a voter's load looks quick on a spare, so two such nodes can still trade a vote. The oldest spare goes first, so a sound one ends that.

## What it gains

`slow-voters-then-kill.toml` on a quiet machine of 32 cores, in turn with 35fd7953, beside a run of `lossy-host.toml`.

| Three runs of each | Before | After |
|---|---|---|
| p99, ms | 606, 610, 606 | 4.2, 2.9, 3.3 |
| The longest wait, ms. The target is 100. | 768, 833, 855 | 18, 12, 14 |

A whole slow zone beside a death elsewhere has been run only in the simulator, where no write waits 100 ms.

## Lost messages

The SDK waited four ticks of 100 ms before it first resent. So on a host that loses a tenth of its messages, the p99 was 403 ms in three runs of three.

We first resent after one tick, always. A test of a far cell then failed: each request was sent twice, and the boot ran out of time in the queue that this made. So the first pause now follows how long the last answer took, from one tick to four.
That gave a p99 of 148, 144 and 161 ms, against a target of 250.

In those runs Keyhold's p99 was 18, 8.0 and 9.2 ms, against 89, 7.4 and 7.2 before, and the first pair met a crowded host. A busy volume's tick can fall just after a request, which was then resent for nothing. So a tick in which an answer came no longer counts. With that, one run of the lossy host had a p99 of 195 ms.
