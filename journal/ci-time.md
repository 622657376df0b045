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

## From 37 minutes to 19

By release 0.6 it took 37 minutes. Its phases had barriers between them, each group ran its test binaries one after another, and only ten meshes ran at once.
The cluster tests used a fifth of a core each, by their own count, and so mostly waited.

| Change or option | Outcome |
|---|---|
| **Nextest, in three groups** | Chosen after all. Its one queue has no idle end for each binary, takes the long tests first, and records each test's time. It also limits the meshes, which was the objection above. |
| **24 meshes at once, and three places for a test that loads its mesh** | The 1,022 cluster tests take 536 s beside everything else. With 16 at once and a load of up to 250, 949 of 950 had passed. |
| **No barriers, and a niceness for each step** | The simulator takes what the others leave, so the cores are busy until the last minute. |
| **The archive's image is one of the two that are compared** | One release build fewer. The image that is shipped is now the one that is checked. |
| **Each earlier release is built once on a machine** | Those of 0.4 and 0.5 took 21 and 26 minutes of processor time, so a new machine needs about two minutes more for the three. |
| **The 2,920 seeds of tagged cells use every core** | That test ended the run, alone on one core, for 995 s on a crowded machine. It now takes 137 s. |
| Ten workers for `pytest`, where there were four | The step takes 376 s. |
| A profile for the simulator, with level 3 and thin LTO | Two sweeps took 61 s of processor time in place of 76, but its build took 21 minutes of it. That would gain about a minute, so it was left out. `perf` showed no function above 5%. |

The changes were not timed one by one, since a run needs the whole machine. One run on 32 otherwise idle cores, with the earlier releases and the tools already built, took 19 min 3 s.
Its lint step stopped early, and the same lints ran beside it by hand.

| Step | From, s | To, s | Processor time, s |
|---|---|---|---|
| Building the tests | 6 | 164 | 2,741 |
| Clusters | 164 | 709 | 2,825 |
| The other crates | 164 | 547 | 1,959 |
| C and Python | 6 | 902 | 2,041 |
| The install, the guides and the image | 6 | 1,076 | 7,332 |
| The simulator | 164 | 1,143 | 13,631 |

All of it is 523 minutes of processor time, or over 16 minutes of 32 cores. So only less work can shorten it much, and the simulator's long sweeps are nearly half.

### What went wrong

- Rehearsals took their loopback addresses from the process's id. With a process for each test that gave only 2,032 networks, and two tests met on one. Each now holds a socket as its claim.
- Nextest hides the output of a test that passes, and so hid which tests had been skipped. The script now takes those lines from the record of the run.
- `cargo test --doc` overrides `doctest = false`, and tried to compile the C library's examples as Rust.
- The test of the recovery checklist gave `recover` one second to open a cell, and failed at a load of over 200. Only the runs that are to give up now have that timeout.

## Back towards 20 minutes

Copies, segments and the mount brought it to 22 minutes, and 615 of processor time. These are each step's seconds of processor time in one run before and one after. The second run shared its cores with other work.

| Change | Step | Before | After |
|---|---|---|---|
| Level 3 for the simulator, the node's core and the protocol, with no LTO. Two sweeps by themselves took 28% less. | The simulator | 14,493 | 11,874 |
| | Building the tests | 2,768 | 3,023 |
| The lints build macros and C sources unoptimized | The lints | 1,867 | 1,264 |

That crowded run also showed three tests that could fail by chance. In each the test was wrong, and a second reader found its replacement as strict.

- A test of parking left a delay on one node's disk after the other two had restarted without theirs. The cell then rightly counted as unhealthy.
- A test of carrying on asserted the generation of a write that can get its counter before the program hears of the recovery.
- A test of pragmas took them in a set's order. Two of them leave `temp` in `database_list`, which then looked like a leak if it came next.
