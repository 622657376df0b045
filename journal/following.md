# Programs follow an activation

## The problem

Tried at Keyhold's size, the mesh recovered in a second and the fleet did not. 40,000 manifests had to be signed again and shipped to 2,000 hosts. Running programs
said "try again" for ever. Every client rejected the service, because it checked the identity that the manifest pinned. And the root holders had to sign twice, with
the operator's work in between.

The pin was there for a reason: it is what kept a host from running a program against a replaced or abandoned identity.

## What a program follows

| Option | Why not |
|---|---|
| Pin the lineage, and accept any identity that the roots signed | The roots also sign identities that are then abandoned. |
| Accept any activated identity of the lineage | A new release could be run against an identity that was replaced before it was signed. |
| Show the chain of activations from the pin to the present | It grows by up to 1 KiB with each recovery, and has a gap when an identity was made current and died before its activation. Every older manifest would be stranded. |
| **One activation that lists its predecessors** | Chosen. The list is part of the charter, so the roots sign it and the cell accepts no other. It holds 128. |

## The model

We wrote [the model](../crates/common/protocol/tests/following_model) first. It has one volume, two cells, two moves, two signing keys of which the older may be stolen, recoveries from any old log,
and hosts that keep every identity running. Each step is played with a manifest that follows, and with pinned manifests that the owner signs again after each recovery.
It asks whether the first can boot on an identity where the second cannot. It has 316,335 states with two recoveries, and 10,157,314 with three. The second and third options above fail in it, as does the first, and so do two more flaws:

- **Following any activation.** A stolen old key could activate an abandoned identity, and programs signed by the new key would go there. A client that distrusts the old key would still believe them.
  So a program follows only a key at least as new as its own manifest's, and `recover apply` can be repeated with a newer key.
- **Plans that ignore receipts.** If a recovery lost a move, the owner used to sign nothing for the old cell, since the register said that the volume had left. An old manifest now follows there unasked.
  So following is safe only because a plan must hold the last order that the owner has a receipt for.

Our first statement of the property was false, and the model showed it. A record of a move names the destination's identity of that day. If the record is out of date, because a recovery lost
a later move, or if the owner signs while a move's receipt is lost, it can lead a new release to a successor of that identity which has itself been replaced since. Pinned manifests led the same release to the
older identity that the record names. This needs a replaced identity that still runs, which the signers vouch against, and a program cannot tell a replaced identity from the present one.
We kept following after a move, since otherwise every moved volume would need a new manifest. The model checks the weaker claim for these cases only: some earlier release of the volume could already be run there.

Several other counterexamples were faults of the model. It lacked the numbers of moves, let the owner give orders to a cell that it had not activated, and let the owner go back to an older key.

## How the activation reaches a program

| Option | Why not |
|---|---|
| In the welcome | Programs of 0.1 could not decode it, and would report `unavailable` in place of `wrong_mesh`. |
| A second handshake that asks for it | It doubles the cost of every boot until the next signing. |
| **A plain query that travels as a hello** | Chosen. Relays of 0.1 pass it on, and a node answers from stored bytes with no cryptography. |

## How a running program finds out

The old identity is dead, so nothing arrives on the program's session. Polling every 3 s would cost a cell 13,000 requests a second at Keyhold's size, for ever.
Asking at every notice from the relay would add 40,000 queries to each failover. But a notice has a term, which quorum writes had left unused, and relays of every release pass on the highest.
Nodes now put their generation there. A program asks only when that is above its own, or after 2 s of silence while a call waits, and it exits only on a signed activation that lists its identity.

It exits rather than claiming again in place, because an instance wins one claim and writes in doubt are settled by a boot. The exit code is 3, since supervisors do not restart after 4 or 5.
An owner that follows a move into a recovered cell finds a record with no owner. That used to read as "fenced", which would have left it stopped.

## How long the fleet takes

`workloads/recovery.toml` cuts the power under 40,000 volumes, recovers the cell and restarts each program as it exits. The target was 10 s from the start of `recover apply` to the last boot.
All of these runs shared 32 cores with other work, which kept the load average between 60 and 130. Every run kept every promise and left every volume bootable.

| Build | Last boot, in each run | Boots that timed out once |
|---|---|---|
| No recovery: the same 40,000 programs reboot after a zone outage | 10.5 s | 0 |
| Nodes ignore frames that they cannot check | 17.9 s | 7,242 |
| A recovered cell answers them with "busy", at a load of 70 to 100 | 16.6, 7.1, 8.3, 6.7, 16.2 s | 95, 0, 0, 0, 147 |
| The same, at a load of 60 to 80 | 6.4, 7.5, 9.7 s | 0, 0, 0 |
| The same, at a load of 110 to 130 | 24.9, 12.0, 15.0 s | 749, 0, 154 |

In the first recovery, programs had exited within 2 s but almost none booted for 7 s. The old identity's frames fail their MAC, so the new nodes dropped them, and relays keep an unanswered frame for 5 s.
With an answer, boots begin within 2 to 3 s.

What is left is CPU time. In the run of 7.1 s, the fleet's threads used about 55 s and the five nodes' handshakes 26 s. In the run of 16.2 s the handshakes were over after 9 s. The fleet's threads then
ran for 3 s and waited 11 s for a core in each second, and the benchmark puts off boots while it is behind with its traffic.
These hosts' disks are modelled, because real ones need more open files than one process could have. With real disks and 8,000 volumes, the last boot came after 4.4 s.

## One meeting

| Option | Why not |
|---|---|
| Sign a halt order in advance, with each charter | Anyone who finds that file can close a healthy cell. |
| Halt on the signed plan | The plan would have to be drafted before the survivors' memory is read. |
| **Let the signing key halt a node that has lost its majority** | Chosen. |

A halt is a crash that first saves the node's memory, so no promise depends on who may order it. The roots' signature kept one online key from forcing a key ceremony. That still holds for a cell
that serves: the tool signs nothing while the cell answers, and a node that reaches a majority refuses. A host that can cut a node off could already kill it.
The order [holds only for the outage in which it was given](second-independent-check.md#the-repeat-with-c-the-bare-api-and-cut-links).

## Clients and proofs

A client now names the lineage that the volume was born in, which no recovery or move changes. It could not be derived from the identity that clients held, so `Expected` takes either.
The counter is a second signed statement beside the quote. Inside the quote it would have broken every deployed client at the moment that a program was rebuilt.
