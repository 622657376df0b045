# How an idle owner shows that it lives

A standby in doubt [holds a trial](takeovers.md), and an owner keeps its place if the head moves meanwhile. An idle owner at first moved it with empty
records. That one mechanism bred five bugs that release 0.7 lacks. A recovery that lost such a record stopped the volume
([Z813](bugs/Z813-empty-records-cost-an-idle-volume-its-data.md)). Rationing them let unknown stand-ins depose the owner
([Z855](bugs/Z855-unknown-stand-ins-depose-an-idle-owner.md), [Z881](bugs/Z881-spares-that-outstay-their-homes-restart-depose-an-idle-owner.md)). And reads
waited for them ([Z812](bugs/Z812-an-empty-record-stops-reads.md)), or for the merges that they began ([Z882](bugs/Z882-an-empty-record-starts-merges-and-stops-reads.md)).

## The rule

**An owner that misses stores in two zones, and could write, sends a *pulse* each 750 ms: an advance to the next counter with the digest that the head
already has.** A claim names no counter, so a standby reads the head again after its trial, and claims only if that is unchanged.

Stores and files know a head by its digest. So they never see a pulse, and a recovery that loses one loses nothing.

| Question | Answer |
|---|---|
| Can a late pulse put the head back? | No. Every later write, healing and renewal has a higher counter. |
| Does the next record prove a pulse? | No. It covers the pulses' counters as a batch would, so its log's name has no gap. |
| A record must lie within a window of the last ack. What of an outage of hours? | After 4,096 pulses the owner counts on from the one 2,048 back, as it does from a claim. That is only in memory. Its next write starts a log, which proves a pulse that is at least 25 minutes old. |
| Is an owner that cannot write still replaced? | It sends no pulse while a write waits, while the last pulse has no answer, or without links to holders in two zones. It pings those links meanwhile, since a pulse asks nothing of them. The cell refuses a revoked owner's advance. |
| What of cells below level 8, and moves? | Every release takes such an advance, and carries it in a move like any other. |
| What of a recovery? | A renewal compares digests, so the owner carries on. |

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
- Two stopped spares in different zones again cost each idle volume an advance each 750 ms, and each holder a ping each 1.25 s. No disk of a store is used.
- An owner that is already sending pulses, and is then cut off from its stores in silence, sends them for up to 3 s more. By the code, that delays its
  replacement by one trial.
- The counters of a volume's writes have gaps, as after a claim.

## What is left

An owner sends no pulse inside a transaction, since the pulse needs the volume's lock.

## The tests

The model of takeovers has no deposition in 1,923,312 cases, now that it counts stand-ins of which the owner has not heard. The simulator's
`copies/tests/pulses.rs` has a script for each row of the first table but moves and levels, and catches six planted bugs.
