# How an idle owner shows that it lives

A standby in doubt [holds a trial](takeovers.md), and an owner keeps its place if the head moves meanwhile. An idle owner at first moved it with empty
records. That one mechanism bred five bugs that release 0.7 lacks. A recovery that lost such a record stopped the volume
([Z813](bugs/Z813-empty-records-cost-an-idle-volume-its-data.md)). Rationing them let unknown stand-ins depose the owner
([Z855](bugs/Z855-unknown-stand-ins-depose-an-idle-owner.md), [Z881](bugs/Z881-spares-that-outstay-their-homes-restart-depose-an-idle-owner.md)). And reads
waited for them ([Z812](bugs/Z812-an-empty-record-stops-reads.md)), or for the merges that they began ([Z882](bugs/Z882-an-empty-record-starts-merges-and-stops-reads.md)).

## The rule

**An owner that stores in two zones have not answered in the last round of pings, and that could write, sends a *pulse* each 750 ms: an advance
to the next counter with the digest that the head already has.** A claim names no counter, so a standby reads the head again after its trial, and claims
only if that is unchanged.

Stores and files know a head by its digest. So they never see a pulse, and a recovery that loses one loses nothing.

| Question | Answer |
|---|---|
| Can a late pulse put the head back? | No. Every later write, healing and renewal has a higher counter. |
| Does the next record prove a pulse? | No. It covers the pulses' counters as a batch would, so its log's name has no gap. |
| A record must lie within a window of the last ack. What of an outage of hours? | After 4,096 pulses the owner counts on from the one 2,048 back, as it does from a claim. That is only in memory. Its next write starts a log, which proves a pulse that is at least 25 minutes old. |
| Is an owner that cannot write still replaced? | It sends no pulse while a write waits, or unless holders in two zones answer its pings. While the last pulse has no answer it only repeats that one. The cell refuses a revoked owner's advance. |
| What of cells below level 8, and moves? | Every release takes such an advance, and carries it in a move like any other. |
| What of a recovery? | A renewal compares digests, so the owner carries on. |

## Two more rules

The first build bred five bugs of two kinds.

**No call waits for what the instance does of its own accord.** A pulse goes beside the channel, once, as a check of the owner does. If it has no answer by the
next, the instance also asks for the head. That question, an idle owner's reading and one that a store prompts are no caller's demand, so a close leaves
them ([Z1021](bugs/Z1021-a-pulse-makes-reads-wait-for-the-cells-disks.md), [Z1022](bugs/Z1022-a-close-waits-for-a-pulse.md)).

**Whatever keeps an owner from showing life must be renewed, or it lapses.** A store's answer spares it pulses for one round of a second
([Z1020](bugs/Z1020-a-flapping-link-deposes-an-idle-owner.md), [Z1023](bugs/Z1023-a-hung-tunnel-deposes-an-idle-owner.md)). The word that the mesh is silent
lapses after 750 ms ([Z1024](bugs/Z1024-a-transaction-that-begins-in-an-outage-loses-the-volume.md)). If the volume then repeats it, it stands until the mesh
answers ([Z1130](bugs/Z1130-a-busy-owner-cut-off-from-its-cell-keeps-its-standby-out.md)).

| Weighed | Why it was left |
|---|---|
| Pulse when a store says `Missed` | A tunnel that hangs both ways brings no such word. |
| Ping only beside a known stand-in | A spare can begin to stand in behind the tunnel. |
| A timer of silence for each link | One cut would reach the timers at different ticks. The owner would pulse in between, and delay a rightful takeover by a trial. |
| Pulse for 7 s after the last link has come back | It does not find a tunnel, and many boots would pulse. |
| Pulse always | Each idle volume would cost the cell a synced advance each 750 ms. |
| Ignore the mesh's silence while the volume's lock is held | Short transactions in a row would hide a real cut. |

## The options

| Option | Why it was left |
|---|---|
| Keep empty records' acks out of records and beats | A store also counts each head that it has read itself. |
| Have stores and boots forgive the loss of empty records | It needs a new mark in the clear, a known head that can fall, and stores of 0.7 would refuse. |
| A new command of the cell, at level 8, with a claim that it defeats | Tips have no room for it, so each would be an entry in the log. Programs would have to learn the level, and below it the model's 525,984 depositions would return. |
| The owner claims again | Stores tie their links to one epoch, and each claim starts a log. |
| One empty record for each window of pulses | It is simpler than counting on from a pulse, but keeps Z813 and Z882 for one record in three hours. |
| **An advance with the same digest** | Chosen. No cell, store, message or format changes. |

Only the last was built. The others were read through.

## What it costs

- A takeover that held a trial reads the head once more. One without a trial does not, and still needs eight readings at most.
- A pulse that lands between that reading and the claim is too late. An empty record would have had one more round trip.
- Two stopped spares in different zones again cost each idle volume an advance each 750 ms. No disk of a store is used.
- In a group with spares, each owner pings each store once a second. With six stores that is 12 messages beside 12 beats, where release 0.7 sent 24 beats.
  That is a count from the code, and the stores' CPU time was not measured.
- An owner that is already sending pulses, and is then cut off from its stores in silence, sends them for up to 2 s more. By the code, that delays its
  replacement by one trial.
- The counters of a volume's writes have gaps, as after a claim.

## What is left

An owner sends no pulse inside a transaction, since the pulse needs the volume's lock. Nor can it hear there that the mesh is back
([Z1160](bugs/Z1160-a-second-transaction-in-an-outage-loses-the-volume.md)).

## The tests

The model of takeovers has no deposition in 1,923,312 cases, now that it counts stand-ins of which the owner has not heard. The simulator's
`copies/tests/pulses.rs` has a script for each row of the first table but moves and levels, and catches six planted bugs.
