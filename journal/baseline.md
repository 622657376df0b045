# The baseline

The tag `baseline` is commit `117d66b`, the first at which the main job ran end to end. Nothing in it was tuned.

From a clean checkout, `cargo run --release -- demo` built in about 40 s and then passed in 1.2 s.
`tallyguard bench workloads/keyhold.toml` held at full scale, on an otherwise idle 32-core AMD EPYC virtual machine with modelled host disks:

| Run | Acked, of 12,002,862 | p50 | p99 | Longest | Floor p99 | Mesh CPU a write | Largest node | Fleet's own lateness, p99 |
|---|---|---|---|---|---|---|---|---|
| 1 | all | 10.4 ms | 55.0 ms | 194 ms | 1.19 ms | 18.3 µs | 79 MiB | 19.7 ms |
| 2 | all | 9.9 ms | 73.2 ms | 246 ms | 1.09 ms | 18.5 µs | 71 MiB | 41.7 ms |
| 3 | all | 9.0 ms | 54.5 ms | 259 ms | 1.23 ms | 18.8 µs | 70 MiB | 22.9 ms |

No promise was broken, every volume booted again, and there was no election.

The machine was nearly full: about 1,000 CPU-seconds in a run, of which the mesh took a quarter. The last column says that the fleet often could not even offer a write on
time. So part of any later gain against this commit belongs to the benchmark's own fleet, and not to the product.
