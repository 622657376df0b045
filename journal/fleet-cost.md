# What the fleet costs

At 400,000 writes a second the fleet was 6 to 9 ms late on 17 cores, which [hid the mesh's own waits](benchmark-stalls.md). Its profile
was flat, and [an earlier look](benchmark-fleet.md) had seen no saving. But a flat profile can have one cause spread over many functions.

- **The SDK** asked the kernel for its process id about ten times a write, to notice a `fork`. It now keeps a pass in a page that the
  kernel wipes in a child. A handler for `pthread_atfork` would miss a child made by a bare `clone`. A put also no longer copies its
  key and value into a map, and a search loads all of a cold page at once.
- **The harness** holds 40,000 programs in gigabytes of small pages, and took new memory from its virtual machine all through a run.
  It now uses huge pages, and grows its heap before the warm-up. Another allocator would have changed the gateways too, which are the
  same binary, so the benchmark restarts itself with a setting of the C library's.

Three builds ran in turn, three times, for 8 s of `keyhold.toml` with `--mesh-cores 14 --gateways 8`, on 31 cores of a virtual AMD machine.
Its host withheld 36, 9 and 10 s of CPU from the three rounds. The last build's first run was also being profiled. No call failed.

| | Fleet's CPU-µs a write | Late, p99 ms | Writes' p50, ms | p99 |
|---|---|---|---|---|
| Before (3f30604f) | 40.3, 38.2, 38.6 | 13.0, 7.6, 6.0 | 10.6, 5.8, 6.0 | 61, 38, 36 |
| The SDK's changes (ea75c28d) | 37.7, 36.6, 36.9 | 6.7, 4.7, 4.3 | 7.6, 6.0, 5.9 | 53, 51, 38 |
| And the harness's (e925c7ff) | 35.8, 33.7, 33.6 | 9.4, 1.4, 2.2 | 7.0, 5.3, 5.2 | 66, 15, 20 |

**The product gained 1.7 µs a write. The lower p99 is the harness's, and no gain of the product.** So to compare with an older release,
give its benchmark the same [`GLIBC_TUNABLES`](../lab/bench/src/machine/heap.rs). That still lacks the harness's other changes, so it is better
to run today's benchmark against each release's mesh with `--mesh`. The SDK's three changes were not timed apart.

What is left is 32% kernel, for a packet each way and the thread's naps, 20% agents, 13% SDK, 13% harness and modelled disks, 4% allocator and 3%
cryptography. Most of the time outside the kernel looks like cache misses, since a usual program writes three times a second.

The harness then gave each thread its own core, and dealt hosts by their cost, since a busy volume's writes share syncs. On another such machine the fleet
was 0.9, 0.3 and 1.5 ms late, with 10, 5 and 69 s withheld. The agents had changed too, so those two steps were not timed by themselves.

## Wrong guesses

- On a machine that was compiling, the same changes took a write from 40 to 27 µs. A quiet one gained under half of that.
- With real disks, each job of the shared pool wakes a second thread, which takes over the queue's lock. A queue with a condition
  variable (74e55889) saved nothing: 134 and 129 µs a write, against 128 and 118, on a busy machine. It was taken out.
