# The node's image

## The problem

Release 0.1 signed the whole `tallyguard` command as the node. So root holders trusted the benchmark, the simulator and the deliberately broken control programs, and
later SQLite too: 24 MB, linked to whatever C library the host had. A host could also reach two test hooks, a delay for each sync and a trace of syncs.
Neither broke a promise, but both were code in the enclave that served no user.

## Where the binary lives

| Option | Result |
|---|---|
| A binary of the `tallyguard-node` package | The natural place, but `cargo install --path crates/cli` would leave it out, `cargo install --git` would refuse a repository with two binary packages, and the cluster tests would not build it. |
| A nested `cargo build` in a build script, embedded in `tallyguard` | Not built. It compiles the node twice, and still leaves no file beside `tallyguard`. |
| **A second binary of the command's package** | Every released way to install ships both. The package's dependencies no longer say what is in the image, so one test lists the node library's crates and another reads the file's symbols. |

`cargo run` builds only the binary that it runs. From a fresh clone there is no image, and after an edit there is a stale one, which is worse. So under `cargo run` a local mesh uses the
node inside `tallyguard`. That node stays in any case, because the released guides sign it.

## Static linking

`-C target-feature=+crt-static` applies to a whole build, and rules out the C bindings' shared library. The musl target would be one more thing to install before the first command, and has another allocator; it was not tried.
Instead, a build script gives this one binary `-static-pie`, and a directory of linker scripts named `libc.so` and so on that point to the archives.

A static glibc still loads the modules that `nsswitch.conf` names, which would put unmeasured code back into the enclave. The image therefore fixes the sources of host names to `files dns`.

It costs no speed that we could measure. These are `keyhold` at a tenth of its scale for 8 s, with the two images running at the same time on the same cores.
The machine had a load of about 75 on 32 cores, so only the pairs can be compared. A first attempt ran them in turn, and the load's changes swamped any difference.

| | Static | Dynamic |
|---|---|---|
| CPU µs a write | 53.1, 48.4, 47.9, 34.6, 57.5, 43.9 | 51.3, 48.6, 48.1, 31.7, 58.6, 46.4 |
| p50 ms | 8.3, 7.4, 8.7, 24.6, 5.4, 9.6 | 7.8, 6.8, 8.6, 53.8, 5.5, 9.3 |
| Largest resident set, MiB | 25.5 to 27.0 | 27.1 to 28.3 |
| File, MB | 8.9 | 7.8 |

The ratio of CPU times has a median of 1.00, and runs from 0.95 to 1.09.

## Test hooks

A slow disk could have been played from outside, with FUSE or a device mapper, but both need privileges that a benchmark should not. The node's library now takes one callback, which runs after each sync.
`tallyguard-node` passes an empty one. The test node in `tallyguard` passes the delay and the trace, and only a manifest's signed arguments select it.

Planted bugs were behind a feature that only tests turn on. But `cargo test --release --workspace` unifies features and leaves its binaries in `target/release`, where somebody might sign them.
The bugs now need debug assertions too. The price is that their tests are skipped in release builds.

## Reproducible builds

The image held 106 paths into Cargo's registry and one into the build directory, from `raft`'s generated code. `scripts/build-image` remaps both, and the standard library's sources.
Nothing else differed between builds. Cargo's `trim-paths` would do this for a plain build, but is not stable.

## Types for passed checks

`Token::verify` used to return the same type as `Token::unverified`, and `Node::request` took a plain request under a comment that its MAC had been checked. The new types have no constructor for tests:
the simulator and the unit tests run the real checks to get them. Operators' tools still call `unverified` for display, and the state machine does so on entries that were checked before they entered the log.

A wrong assertion on the replicated state would stop every node at the same entry. So each new one was first traced through every caller, and then run through 20,000 seeds of the simulator, of which none failed.

## The simulator's cache, and the platform

One `cargo build` turns a feature on for every binary, so the image checked signatures through a hook that only the simulator wanted. Taking the cache away
would have made the simulator spend most of its time on the same few tokens. But a node repeats that work too: three of a token's five signatures are on an
enrolment and a delegation that many launches share. So a small, bounded cache is now a part of the product, and the hook is gone. 600 seeds took 33 s of
processor time before and 35 s after, on a busy machine and with other changes between. A test allows the `testbed` feature to add its own module and nothing else.

The platform runs as root, and shared a binary with the benchmark and the adversarial host. Moving those out would have broken `cargo run -- demo`, which builds
one binary. So the platform got a binary of its own, which the systemd unit runs, and `tallyguard platform` stays for `dev` and the released guides.
