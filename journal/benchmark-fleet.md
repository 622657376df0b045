# A fleet that is not the bottleneck

The benchmark must run 40,000 real volumes on 2,000 hosts' own sockets beside the mesh, on one machine, and measure waits of a
millisecond or two. Whatever the fleet adds is charged to the mesh, since a wait runs from the intended time. So the report has
`fleet_late_p99_ms`, and most of this page is about getting that small.

## The shape

A thread or a process for each program does not fit the machine's limits. A general async runtime has timers of a millisecond, which
is longer than the sync being modelled. So each host belongs to one thread, which runs its agent, sockets, programs and timers in one
loop. `mio` also rounds a timeout up to a millisecond, so the loop waits on its descriptor with `ppoll`.

The loop drives the SDK's public `Volume`, and not the state machine beneath it. That would save some locks and wakers, but the
benchmark would then no longer test what programs call.

Hosts are dealt to threads by their share of the skewed traffic, since the hottest program alone has 2.7% of it.

## What was tried

The baseline's fleet made its calls 20 to 40 ms late (p99) on a quiet 32-core machine. The runs below are `keyhold.toml` at a scale
of 0.6 for 6 or 8 s, on 19 cores of a machine whose other cores were busy. They are too few and too noisy to rank by the writes' p99.
The fleet's CPU and lateness were steady enough to choose by.

**Separate cores for mesh and fleet** (one run each):

| | Fleet's cores used | Late, p99 ms | Writes p50 / p99 ms |
|---|---|---|---|
| Shared, as in the baseline | 7.3 | 3.3 | 4.0 / 14.8 |
| Mesh on 8 cores of its own (99e7e18 makes a split the default) | 6.9 | 0.17 | 2.2 / 10.3 |

**Napping.** A thread has three events for each write, and woke for each. Now one with something due within 100 µs sleeps on a timer
alone and takes one turn in that time, so a gateway's reply wakes nobody. An idle thread still wakes at once, and without the kernel's
50 µs of timer slack. Two runs each, alternately:

| Nap | Fleet's cores used | Late, p99 ms | Mesh CPU-µs a write | Writes p50 ms | Writes p99 ms |
|---|---|---|---|---|---|
| None (99e7e18) | 8.0, 8.1 | 0.10, 0.10 | 19.4, 18.9 | 2.3, 2.3 | 5.9, 7.7 |
| **100 µs** (96dc184) | 6.0, 6.2 | 0.19, 0.20 | 17.2, 17.4 | 1.8, 2.1 | 4.6, 8.0 |
| 200 µs | 5.5, 5.5 | 0.38, 0.37 | 17.2, 17.8 | 2.0, 2.6 | 4.5, 8.9 |
| 100 µs, with mimalloc and huge pages | 6.3, 6.5 | 0.94, 0.29 | 18.5, 19.1 | 2.3, 2.7 | 6.6, 8.0 |

With both changes, on a 32-core machine of its own, the fleet offered 1,000,000 writes/s from 22 cores and was 3.3 ms late (p99, one run).

**More gateways** than one for each 100,000 writes/s did not help. At 300,000/s, three gave a p99 of 10.6 and 8.6 ms at 16 CPU-µs a
write, and five gave 10.5 and 10.6 ms at 20.

## Wrong guesses

- Some runs were hundreds of milliseconds late while the fleet's cores were a quarter idle. We blamed the allocator's locks and page
  faults, and one noisy run with mimalloc seemed to agree. It was one core, which took every disk interrupt: the thread on it had only
  about 80% of a core, and needed more. Leave the fleet slack, or leave that core out.
- We expected one hot spot. The profile of a saturated fleet is flat: 41% is the kernel, nearly all of it one packet out and one in for
  each write, 16% the SDK, 16% the benchmark itself, 8% the C library and 4% cryptography. No function of ours passes 5%.

At ten times the programs the profile is as flat, and a write costs the fleet about 30 µs. So `tenfold.toml` needs about 120 cores for its programs alone, and no honest saving was in sight.
The driver with no volumes had two faults at that size. It asked for open files as if each host had an agent. And it resent every write that was shed, where the SDK resends only the latest, so an overload could feed itself.

## What it found

With a leader frozen or cut off, nearly all writes were back within 160 ms, but a few took 440 ms or more. The difference was the SDK's
slow resend: "busy" for one request was followed by the answer to an earlier one, which cancelled the quick resend. Only volumes with
several requests in flight can meet that, so it took skewed traffic to show it.

## Who causes the wait in a wave of boots

While 15,000 programs booted, other programs' writes waited 350 to 450 ms, and nobody knew whether the mesh or the fleet was the cause.
So relays and nodes now report how long they held each request (`--breakdown`). They report lengths of time and not instants, which needs
no common clock, and in a parcel of their own, which leaves programs' frames alone. Sampling was rejected, since it misses the slowest writes.

It was mostly the fleet. On dacefdb, at the full load on 32 cores (one run), the slowest 1% waited 303 ms: 234 ms before the fleet even made
the call, 44 ms in `host` and `agent_link`, which the same late thread inflates, and 25 ms from the gateway on. The 16 threads were nearly 80%
busy with writes (31 µs each), and a thread paced only launches, not the handshakes and replays that followed them.

Now there are 20 threads, and each step of a boot or crash waits until its thread is keeping up. **This is a gain in the benchmark, not in the
product.** In the next run the slowest 1% were 1.9 ms late, but the longest wait was 1,645 ms, and 1,834 ms for release 0.1 under the same fleet.
The machine's host had taken about two cores away, and the gateways and nodes, which need 10 of their 12 cores for the writes alone, had none left
for 15,000 handshakes. The queues were in front of the gateways and nodes, and the rounds took 40 ms. So on one machine we have not shown that a
wave of boots keeps other writes under 50 ms. That needs nodes and gateways with cores to spare.

Giving handshakes only idle time (`SCHED_IDLE`) was rejected without a trial: with their present low priority, boots already timed out on a core that other work kept busy.
