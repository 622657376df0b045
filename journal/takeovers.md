# One rule for takeovers

In release 0.7 a standby counted the stores that missed the owner's beats, and claimed once they were most of the group. That deposed well owners
([Z444](bugs/Z444-a-standby-deposes-a-well-owner.md), [Z445](bugs/Z445-standbys-depose-owners-after-a-recovery.md)), and left nobody writing beside a
lost zone and a stopped spare ([Z353](bugs/Z353-standbys-beside-lost-or-full-stores.md)). No count can mend both. A lost zone with one stopped spare looks
exactly like a well owner behind a partition. Only the cell, which both reach, can tell them apart.

## The rule

**In doubt a standby watches the head, and the owner keeps its place by moving it.** An idle one does that with [pulses](pulses.md). `TakeoverRule` in the SDK has the standby's half, and `OwnerPresence`
the owner's. The rule holds back the boot's listing. A claim names the head that was read before the wait, so any write defeats it.
A standby no longer fences, unless it has a later group or was promoted by hand.

| A standby with receipts from two zones that miss the owner | Waits |
|---|---|
| The stores that may still serve the owner lie in two zones | 3 s |
| It was itself out of touch with two zones in the last 3 s, or its roll call at the first miss was answered late | 3 s |
| A third store still hears the owner | 1 s |
| Otherwise | Not at all |

A head with no owner needs no store's word. The standby waits 3 s if it saw that epoch's owner in this cell, since then somebody has fenced it. Otherwise
it waits one timeout, from when the stores would let it claim. This replaced `VacancyCount`, `awaits_a_renewal` and `FENCERS_TICKS`.

Two parts go beyond the review that proposed the rule:

- **The third store.** After a cut of 0.5 to 0.8 s, TCP's next attempt on the owner's busy links comes after the stores have missed it. The standby's idle
  links saw nothing. Only the owner's own store shows that it lives. The price is that an owner which is cut off from two zones is replaced after 2.3 s.
- **A store excuses its own faults.** After it has restarted or ended a volume's links, it gives the owner 2 s more. A standby that starts with its host has
  no past that could make it doubt.

## The options

The model tries 1,923,312 steady cases of six hosts, with the owner on each and a standby on every other.

| Rule | A well owner is deposed | Nobody writes, though a standby could |
|---|---|---|
| Release 0.7 | 42,336 | 90,204 |
| Two zones' word alone, or a wait with no empty writes | 525,984 | 0 |
| Empty writes only when two *homes* are out of reach | 265,080 | 0 |
| The rule | 0 | 0 |

So the owner must show life whenever it misses stores in two zones. At first it wrote empty records, which [pulses](pulses.md) have replaced.

These were weighed and left:

- **A new standby that always doubts.** Every start of a stopped volume, and every rolling restart, would take 3 s more.
- **Doubt after any lost claim.** An owner that the mesh's answers no longer reach still moves its head with each resend, and would keep its place.
- **Reading the head again after the wait.** It saves a load, but a standby with a later group would never learn that it may fence. So the second reading comes after the load.
- **A store's word that the owner has left, and is not just silent.** It would end a wait in rare cases, and needs a message that 0.7 hangs up on.

## Less load

| Change | What it saves in a lost zone's takeover |
|---|---|
| Stores tell one standby first, and the others 0.5 s later, or up to 2 s while that one boots | The second boot's readings, its load and its lost claim |
| An empty spare reads no head for a boot or a claim, and does not poll | Two or three readings for each spare |
| Beats go only to holders, and standbys watch only holders | Half the beats, and each spare's reading at a miss |

The stores choose the first standby, by the lowest launch id. A standby cannot know whether it has a rival, so a wait of its own would delay a lone one too.

Leaving the spares without beats has a trap. A standby of 0.7 watches them, and three spares and any one home are most of the group. The model's 42,336
became 149,562. So a watched spare's `Missed` earns it beats, before it calls the epoch vacant. A spare that stands in says `Keeps` to standbys, which then
watch it. No message is new.

The simulator's load found a second trap. A spare that had once been watched went on calling the epoch vacant, and standbys asked for receipts every 6 s
for ever. A standby now ignores the word of a store that has said that it keeps no copy.

The benchmark found a third. A standby whose own messages were only queued took its roll call for late, and the last takeover of 400 took 4.9 s. The roll
call is now timed from its first answer, and in the next run none of the 400 held a trial. The first run did not record its causes, so that is inferred.

## What it gains

This is `zone-loss.toml` at a scale of 0.012, which has 160 takeovers, with the zone down for 10 s. The machine was shared and very busy, so these are
counts, from one run each. Readings are the nodes' `tallyguard_served_total`, which counts a hedged request twice. The owners had been idle for 40 s, so
that only the volumes which moved called spares.

| | Release 0.7 | Now |
|---|---|---|
| Readings served for each takeover | 21.2 | 8.5 |
| Claims served for each, which shows the share of hedges | 1.19 | 1.16 |
| Readings for each when its new owner then calls two spares | None within 30 s | 2.5, or 4.3 before a spare waited for its reading to say `Keeps` |
| The last takeover | 1.19 s | 1.13 s |
| Beats a second for each volume, with all stores up | 24, by its code | 12, and [six pings](pulses.md) |

So a takeover asks for about 7.3 readings: two homes' at the miss, the standby's, two for its receipts and two for its claim. A test in the simulator
holds it to eight. With 250 writes a second for each hundred volumes and an earlier build, all readings of the outage came to 21 for each takeover in both
releases. Every busy volume now calls its spares, which took the saving, and those spares get beats too.

## What is left

- An idle owner of 0.7 sends no pulses. A partition that leaves it only a stand-in lets a new standby replace it. Upgrade a volume's units together.
- An owner that is being slow on two disks at the moment of a partition may not move its head in time.
- A standby that holds a trial loads the volume for each claim, and keeps it until the owner is heard again.
- An owner sends no pulse inside a transaction.
- Owners with one copy do not read their heads while idle.

## The tests

`lab/models/tests/copies/takeover.rs` has the model. The simulator's `copies/tests/takeovers.rs` has a script for each part, and planted bugs. Its
`both_promises_hold_under_load_and_beside_the_old_release` draws slow links, a slow cell, and hosts whose programs or stores follow 0.7's rule. Those run
today's cores behind a filter, so the real 0.7 is tried only by the tests of upgrades.
