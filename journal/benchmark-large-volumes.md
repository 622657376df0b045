# Large volumes in the benchmark's fleet

## The problem

When the benchmark cloned a volume of 100 MB, its own fleet ran late, and every program on that thread was charged for it. On a busy machine, a development build
made its calls 0.95 s late at the p99. With volumes of 10 GB the benchmark would have measured only itself.

The fleet does boots as chores of 300 µs, [between its programs' calls](benchmark-fleet.md). But it cannot cut a chore short, and four of them grew with the volume.
The shares are rough, from one profile with modelled disks.

| Work on the fleet's thread | Share | Now |
|---|---|---|
| Loading. A modelled disk answers a read at once, so one reply from the mesh loaded the whole volume. | Over half | A booting instance gets its inputs on other threads. |
| Hashing every value after the boot, for the checks | A third | Another thread does it, and it no longer counts in the boot's wait. |
| Copying the acked state, and comparing it key by key | A tenth | The checks keep a sum of hashes, and apply only the writes in doubt to it. |
| Copying the disk | Only with real disks | Another thread does it, and likewise for snapshots and forgeries. |

## The options

- **Move only the disk's reads to another thread.** That was our first plan, and we did not build it. The SDK loads under the volume's lock, and the check scans under it,
  so the next tick would have stopped the fleet's thread all the same. Every input of a booting instance must go elsewhere.
- **Use other threads for every volume.** A storm of 15,000 small boots would then preempt the fleet's pinned threads, and change figures that are sound. Not tried.
- **A thread for each piece of work, once a volume has about 1 MiB.** Chosen. Few such volumes fit in memory, so it needs no pool, and racing clones do not queue behind each other.

The sum has 64 bits, as each value's tag has. Its hash must not be linear, or two keys could swap their values unseen. `tallyguard check` still compares whole contents.

## The result

`large-clone.toml` has two volumes of 100 MB on one thread, and clones one. These are three runs of each build, in turns, on a quiet machine of 32 cores. "Before" is release 0.6 with
the benchmark's changes of 5f27eada, so the two builds also differ in the volume's format. We measured the four changes only together.

| In ms | Modelled, before | After | Real, before | After |
|---|---|---|---|---|
| `fleet_late_p99_ms` | 104, 181, 245 | 0.52, 0.21, 0.42 | 30, 26, 89 | 0.26, 1.27, 0.49 |
| Writes' p99 | 70, 116, 198 | 6.7, 2.4, 4.7 | 41, 35, 124 | 5.1, 6.4, 6.6 |
| The longest write | 204, 242, 352 | 35, 19, 27 | 95, 90, 202 | 31, 45, 43 |
| The clone's boot | 264, 338, 435 | 789, 228, 328 | 544, 512, 985 | 511, 542, 600 |

With real disks, the machine's disk stalled for 26 to 39 ms in every run. The machine's host withheld 0.1, 0.1 and 2.6 s of CPU time in the rounds after the change.
We do not know why one boot took 789 ms.

## The fence in `large-volume.toml`

Its report says that one instance was fenced, though it has no clone. We suspected a standby that deposed the owner during a merge. It is the benchmark's own relaunch.

The workload crashes the program for 1 s, and stores call an owner's place vacant after 1 s of silence. So a standby takes over just as the benchmark launches the program again. The benchmark drops a relaunch if the
volume has an owner, but it counts a new owner only once it has hashed the whole volume. So both boot, and one fences the other, as the product must.

With 300,000 keys, a crash of 1 s gave one fence, and a crash of 0.2 s gave none, in one run each. No write failed. The run at 10 GB left no record of when its fence came, so that one is explained only by
its count. The workload stays as it is, since it is meant to time a cold boot.

## What is left

- The fleet's thread still frees an instance that ends. That is the likely cause of the longest writes above, and a volume's cache will bound it.
- An open volume's own work, such as sealing a checkpoint for a modelled disk, stays on that thread. So does writing a boot's content to `--history`.
- The checks keep a tag for every key, twice during a boot, and a boot's program is held until all of its values are hashed. At 55 million keys that will take gigabytes, and many seconds.
