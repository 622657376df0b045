# How long CI takes

## The problem

`.ci/run` took 22 minutes on 32 cores, against an aim of 15. Its steps ran one after another, and few can use that many
cores: the cluster tests run ten meshes at a time and mostly wait, a search for the seed that catches a planted bug has one
thread, and so has `pytest`.

## Options

| Option | Verdict |
|---|---|
| `cargo nextest` | Not tried. It gives each test a process, and the limit on meshes that run at once is kept in one process. |
| `cargo test -p CRATE` for each group | Not tried. Cargo then chooses other features, and builds the crates again. |
| **The same `cargo test --workspace` for each group, with a runner that skips the other groups' binaries** | Chosen. There is one build, and a new crate lands in the last group by itself. |

The builds and the lints run side by side first, and then four groups of tests and the bindings' tests. Real nodes keep the
highest priority. Below 16 cores the steps run one at a time, since the cluster tests assume three cores for each mesh.

## The one run

It shared its 32 cores with other builds and tests, at a load of 100 to 270, and ran under `nice`. The simulator and the
mesh were then one group. So it bounds the time from above, and is no measure of an idle machine.

| Step | Seconds |
|---|---|
| Builds and lints, side by side | 390 |
| Clusters, and the tests from outside | 537 |
| The mesh and then the simulator, at the lowest priority | 755 |
| The other crates | 311 |
| C and Python | 367 |
| The install and the image, in the background from the start | 1,010 and 880 |
| All of it, which stopped before the checks of the header and the units | 1,146 |

It used 10,800 seconds of processor time, which is under 6 minutes of 32 cores. On an idle machine the longest path should be
the builds and then the clusters, which took 340 s alone: about 11 minutes, by estimate.

One test failed, on a fault of the product. `dev` installs a charter twice in a recovery, and found its own lock still held,
most likely by a child of another thread that had forked and not yet reached `exec`. The lock is now freed explicitly.
