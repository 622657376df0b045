# One copy of each thing, one-way imports, and the field's words

## The problem

A reading of release 0.1 beside rustls, quinn and TigerBeetle found three faults that no test showed. Plumbing had been
written several times: three buffered TCP streams, two tables of clients and two thread pools. A search for copied lines
found none of them, because each had been rewritten and not copied. Files imported each other in circles, so there was
no order in which to read them. And a reader who knew Raft and enclaves first had to learn about fifty private words.

## What is now written once

| Thing | It was in | It is in |
|---|---|---|
| A non-blocking socket, and a stream of envelopes on it | The node, the relay and the SDK | `io::Socket`, `io::Stream` |
| A table of clients that are read in turn | The node and the relay | `io::ClientTable` |
| A leaky bucket | The relay's allowance and the node's admin queue | `io::RateLimit` |
| A pool of threads on one queue | Handshakes, and the SDK's disk | `io::spawn_pool` |
| AES-GCM with a block's number as the nonce | The node's log, a volume's files and the bare API | `protocol::cipher` |
| The wrapper that serves metrics and probes | The node and the relay | `serve::serve_monitoring` |

`io` is a crate of its own, because `serve` would have brought Prometheus and tracing into every program.

Neither old stream would do for all three users. The node's copied every byte into a buffer for each link. The relay's
copied only an unfinished envelope, but did so at every read. A node accepts admin requests of 256 KiB, so a client that
sent one a byte at a time would have cost it quadratic time. The shared stream parses in the thread's read buffer, and
lets a long envelope gather in place until it is whole.

No new library was taken, and none was timed. Tokio's codecs need a runtime, which the SDK does without. The relay
refunds each request that is answered, which needs a limiter that can give back. The pool is ten lines on the standard
library's channel, and any crate for it would join the node's measured image.

## What stays apart

- **Six other limits.** Fair shares bound what is held and not a rate. Hedges, a link's turns and the fast lane for
  handshakes are earned by useful work and not by time. Repeats and logged events are counted in fixed windows. One
  budget for all of them would have changed how each behaves under a flood.
- **The framing of sealed blocks.** The node's log and a volume's files are different stored formats, so they share only
  the cipher.
- **Three callers that fill in a `LaunchSpec`.** Each gives different values to one struct, and they share no logic.

## Imports

A module and its submodules count as one unit, and modules with the same parent may not form a circle.
[A test](../crates/cli/tests/repository/imports.rs) parses the sources and follows re-exports. Nearly every circle came
from a plain type that lived beside its busiest user, such as the core's `Input`, a round's `Vote` or the `Charter`.
Moving the type to a file of its own untied it. The SDK's `Link` and `Disk` call back into its driver by design, so they
became a submodule of the driver.

## Words

Older pages of this journal use the words on the left. Flags, JSON fields, metrics, error messages and signing domains
keep them too, so some fields have a `serde(rename)`.

| Was | Is | Was | Is |
|---|---|---|---|
| door, desk | I/O thread, admission | steward, roster | reconciler, membership |
| greeter, greeting | responder, initiator | pulse, presence | heartbeat, failure detector |
| clerk, petition | admin queue, admin proposal | swap, halves, heir | change of voters, voter sets, transferee |
| courier, shipment, consignment | migration sender, migration, batch | badge, card, keeper | membership proof, certificate, bootstrap node |
| parcel, letter, notice | envelope, message, routing hint | standing, reach, mark | volume state, log position, sequence number |
| patience, rest | timeout, backoff or pause | dice, weather, siege | RNG, fault rates, attack run |
| `Candidate` | `FoundingNode`, `VerifiedOffer` | `Terms`, `Quote` | `CharterBody`, `EnclaveSigned` |
| `Ledger`, `SealedLog` | `StateMachine`, `ReplayedLog` | owner of keys, floor of latency | operator, baseline |

The roster did not become the "configuration", which already means the operator's file. A notice did not become a
"leader hint", since any voter now serves. [A test](../crates/cli/tests/repository/names.rs) keeps two types from
sharing a name, except for seven names that play the same part in each place.

A script made the renames, and reported each function in which the new name was already in use. It missed one clash:
the simulator had both a `PATIENCE` of 30 s and a `TIMEOUT` of 600 ms in one file, and only the compiler caught it.

## The cost

We expected the product to come out smaller, and it did not. These are lines in `crates/*/src`, with their unit tests.

| Step | Change |
|---|---|
| Writing each thing once | +244, of which 110 are new tests |
| Untying the circles | +125, for new files' headers and imports |
| Longer names, and one assignment to a line | +627 |

The copies had been terse, and a shared part needs an interface that a private one does not.

The shared stream adds no system call, copy or hand-off. It saves the node a copy of each request, and has it parse each
header twice. Its speed beside the old streams could not be told on a shared machine. At 400,000 writes a second the old
code's median was 3.2, 3.0 and 30.7 ms in three runs, and the new code's was 4.4, 10.0 and 28.9 ms, while other work
raised the machine's load from 7 to 50.
