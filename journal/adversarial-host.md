# The adversarial host

## The problem

An attack that fails proves little. It may have missed, or the check may be unable to notice a success.
A flipped bit can land on padding, a stale node may never be asked, and a program that refuses
everything passes every safety test. So each attack needed a reason to believe that it bites, and each
check a run in which it fails.

## Hitting acked data

A real log ends in zeros that were written ahead, and perhaps in records that were never acked. Old
files linger until a checkpoint is acked. A boot rightly ignores damage to any of these.

| Option | Why, or why not |
|---|---|
| Damage at random, and accept either outcome | The benchmark must count a boot on a tampered disk as a violation, so it cannot accept both. |
| Parse the volume's format | It would not work on a user's own files, and would share its mistakes with the reader under test. |
| Damage the start of each file | Sure, but it tests only headers. |
| **Damage each file where it first differs from an earlier snapshot** | Chosen. If a write begun after that snapshot was acked, the place is on the chain to the head, in the log and in any checkpoint alike. |

Only the last was built. On `kv` it gives `corrupt` for a flip or a splice, and `stale` for a cut.

## Cutting links

Firewall rules need root, and reach beyond our own processes. Closing a socket is no partition: a node
treats a broken link as a death and starts an election at once, which is the easy case. So each peer
link can go through a proxy that holds bytes, and even the close, until the cut heals. It has a thread
for each direction. That suits twenty peer links and not 2,000 hosts, so the benchmark tampers with
hosts' parcels in its own process. The proxies are in the path only when a workload needs them.

Links are encrypted and ordered, so a proxy cannot pick heartbeat replies out of the votes that follow
them. To wake a leader to old replies *and no news*, the test holds the replies, freezes the leader,
freezes the followers while the replies drain into the leader's sockets, and only then cuts it off.

## Judging a stranger's program

Asking users for a model of their program would be exact, and few would write one. The judge instead
names each state by the answer to one probe, and requires that each write gives a new answer. Staleness
is then a comparison of strings. The price is that it sees only what the probe shows. A probe that shows
nothing would pass everything, so the script is rehearsed first and refused if it is blind.

| Program | Attacks that it held against, of 23 | Broken by |
|---|---|---|
| `kv`, `limiter` | 23 | |
| `careless-kv`: the SDK, with reads from a cache | 19 | `clone`, `pause`, `replay`, `no-majority` |
| `sealed-limiter`: sealing alone | 7 | Rollback, erasure, a fork, every kind of clone, and more. It holds against damage. |

## Do the tests with real processes notice anything?

All passed at their first run, which showed nothing about them. So a scratch copy of 811d411 had each
planted bug turned on in the real binary, under the scenarios, the audit of syncs, `demo` and `attack`.

| Bug | Tests that failed, of 11 |
|---|---|
| None | 0 |
| Ack before the majority's sync | 1: the audit of syncs, and nothing else |
| A node that does not lead answers | 3: the deposed leader, five clones of a node, `attack` |
| No fence | 3: the paused owner, `demo`, `attack` |
| An unconfirmed read | 5 |
| A replayed reply accepted | 2 |
| No counter jump | 1: the paused owner |
| Advance before the local sync | 3, and 0 in an earlier run: a kill must fall between the two. Only a modelled power cut catches it surely. |

Voting from a node's own disk needs a hook that only the simulator has.

What this changed, and the wrong guesses:

- **No test noticed a missing counter jump** in the first run. The paused owner's now compares the claim
  with the last counter that the old instance had numbered.
- **Two scenarios passed with a follower that answers.** The guess was that the honest agent never asks a
  follower, so they now also send recorded requests straight to every node. They still pass with that
  bug: a node's door redirects before its core sees the request. The direct requests stay, as they would
  show an old node that believes it leads.
- **A failure under "no fence" had nothing to do with the bug.** The replaced nodes did not all exit. It
  did not recur in 32 runs, and then did in 11 of 96 with twelve at once. It was always the first node,
  which no successor dialled, so it depended on the other old nodes telling it before they exited
  themselves. A node rightly stays until it has attested notice. With a link from each successor to
  its predecessor, 96 of 96 passed.

Sixteen random workloads, with every kind of fault but a zone's outage, on cells of 3, 5 and 7 voters,
gave no failed call and no violation. They were small: 200 programs and 4,000 calls a second, for 9 s.

## Fuzzing

Nearly every decoder sits behind a MAC or a signature, which a fuzzer will not guess. So each target
starts from genuine input, and asserts that whatever is accepted says what the genuine input said. A
handshake message is good only once, so there the input is a mask over a fresh one.

Thirteen targets ran for 90 s each on a shared machine, 34 million inputs in all, with no finding. The
two that shake hands for each input are thinly covered, at 16,000 and 24,000. What lies *behind* the
authentication, such as Raft messages and the entries of a log, is not fuzzed, since only an enclave can
write it. Nor are the peer links' framing and the HTTP endpoints, which have only their own tests.
