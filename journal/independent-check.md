# The independent check

The other checks were written beside the code that they check, so they could share its blind spots. This one was made by a model that wrote none of it, from
the manual alone; it read source only to diagnose a fault. It ran on 12 cores of a shared machine, at a load of 30 to 60.

## What is promised, and how each is judged

[`crates/cli/tests/outside`](../crates/cli/tests/outside/main.rs) uses only the binary, signals and copies of directories. [Testing](../docs/contribute/testing.md#from-outside) has the commands.

| Promise | What is done | What the record must show |
|---|---|---|
| An ack survives a minority's crash | The leader is killed; two nodes restart on old or empty disks, the second during the first's swap | Every later answer includes it |
| A restart boots on the latest acked state; a write in doubt is settled for good | Programs are killed amid writes and amid boots, and calls time out | One sequence of states explains every answer of every instance |
| No older or forked state is accepted | Old, empty, foreign, damaged and half-copied disks | The first three are refused as `stale`, `missing` and `corrupt`. The others are refused, or show every ack |
| One instance at a time; reads are as fresh as writes | A paused owner wakes behind its clone; three clones race in one directory | Nothing that was asked after a newer boot is served |
| A refused boot leaves the owner alone | Wrong disks are launched beside a busy owner | Each fence has a rival that could have claimed |
| Counters never fall or repeat | All of this, and recoveries | They rise through every instance, in the order of the claims |
| Nothing is served without a majority | Three nodes are frozen, with and without the leader, or restarted | No call or boot both starts and succeeds inside the outage |
| An honest crash never strands a volume | All of this | A true disk is never refused, and every volume serves at the end |
| The mesh heals by itself, and a restarted node is a new member | Every fault of a minority | `status` turns healthy, with no dead member among the voters |
| A stopped mesh stays closed; recovery loses nothing | `dev` is stopped under load, during a swap too | `dev` exits 3; after `--recover` the identity is new and the state is the same |
| A limiter is never refilled, and a deleted key never signs | Half of the volumes run these | Every verdict, count and signature fits the model |
| No data reaches a host or the mesh | Every key and value holds a marker | No file of a volume or a node has it |
| Exit codes | Every launch | Each matches the last line |

It cannot cut a machine's power or touch messages. The simulator, the benchmark and the adversary cover those.

## That it can fail

Each run forges its own record in eleven ways, and each forgery must be caught. It also ran once against binaries with a planted bug:

| Planted bug | Result |
|---|---|
| An unconfirmed read | Caught: a superseded instance was served, with a wrong state, and with no majority |
| A follower answers | Caught: served with no majority |
| No fence; an advance before the local sync; no counter jump | Each caught: a true disk failed |
| An ack before the majority's sync | **Missed.** A killed process loses nothing that it has written, so this takes a power cut |

## What else was run

| What | Result |
|---|---|
| 26 workloads that the model wrote: every fault kind and key, faults that overlap on one node, cells, spares, 1 to 8 zones, empty and 1 MiB values. Most ran again scaled, on real disks | No violation, from `bench` or `check`. Two that restart a majority rightly end unbootable, and two with 1 and 4 replicas are refused |
| 60 workloads drawn at random, a third on real disks | No violation, and no failed call |
| 49 histories that the model wrote, good and doctored | Each judged rightly. One with numbers for names was refused |
| 16 mistakes in workloads; workloads, configs, requests, histories and lists of volumes as editors save them | The same result, or an error that names the cause, but for the zones below |
| On two cores: `demo` and the first program, from a clean clone. As an ordinary user too: `demo`, the set-up and the recovery | Each worked as written |

## What it found

No lost write and no wrong answer.

1. **An honest crash could raise an alarm.** If `run` or the platform died between starting an enclave and handing over its keys, the program printed
   `not_attested`. The first run that was judged showed it three times. The first fix had the program report `unavailable`, but `run` may report the same launch,
   and two result lines had been seen. So the enclave now dies, as it would have a moment later. `run` reports a platform that hangs up as `unavailable`, not `io`.
2. **A zone spelled in two ways counted as two.** With `East` and `east` in the config, one zone could hold a majority unnoticed. That is now refused.

After those fixes, runs of 32 volumes through 45 and 54 faults of the mesh (11,824 boots and 1.2 million calls answered `ok`) passed, as did nine default runs on two cores.

The check had mistakes of its own. It did not expect `wrong_mesh` from a launch that a recovery overtakes, and it took a copy from before the first write for a stale one.

## Fault tests that were changed

| Commit | Was the test wrong? | Is it as strict? |
|---|---|---|
| `811d411`, replaced nodes | Yes. Its wiring left the first old node with no link to any successor, which real addresses give it | Stricter: old nodes are asked directly, after a control that an open cell answers |
| `59b2f86`, the simulator's calm | It was too lenient | Stricter: a cell must serve with a minority out for good |
| `64197e8` and `a189765`, when a cell may stay closed | Yes. It counted on what only a learner knew, and on recoveries that the threat model excludes | The excuse is wider, so it was measured. In 6,000 seeds it was used 567 times. Given five more seconds, none of those cells healed. Runs with only a minority down still have no excuse |
| `36c59b7`, fences with no rival | It was too lenient | Stricter, but excused violations could have filled the checker's list and hidden a real one. A full list now fails the seed |
| `44df158`, `7fa96c6`, `dc02a30` | A scenario had not told the audit of its order; the others were too lenient | As strict, or stricter |

## The repeat, after the last fixes

Another model that had written none of the code repeated the check on `6097f76`, once, and found no broken promise.

- The outside check with a new seed: 32 volumes, 36 faults of the mesh, 5,677 boots and 566,276 calls answered `ok`.
- A new workload of 18 faults over 6,000 programs: 1,186,656 writes and 395,119 reads, none failed, and its history passed `check --healed`.

It also read `bd7503d`, where the check's author had corrected three of its expectations. All three had been wrong, but the change was looser in two places. It excused a `wrong_mesh` that came just before a recovery began;
that is strict again. And it allows exit code 1 after any last line when a stop of the mesh overlaps the launch. That stays, since a kill can fall between the line and the exit.

One flood test failed late, after a door's room was made four times larger for the burst that follows an election: a single machine could then hold that much too. The test stayed as it was, and the door got a limit for
each machine (`7de8f50`). The reader's doubt, not measured: a lone flooding link's frames now cost a MAC check each before they are shed.
