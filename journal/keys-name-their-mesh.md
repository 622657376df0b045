# Keys that name their mesh

## The problem

A delegation held a key, a serial and limits. Root keys in an HSM invite reuse, and a reviewer made a staging mesh with
production's roots, had its signing key authorised, and destroyed a production volume with it. The same key could have
signed a program that reads any volume.

We then asked of every signed statement where it holds.

| Statement | What binds it | Verdict |
|---|---|---|
| Delegation | Nothing | The fault |
| Enrolment, and the sealing root | Only the platform root | Secrets that leak from staging attest and unseal in production, if that root is shared. |
| Manifest | It holds the whole authority. | Sound once its delegation is |
| Order, activation, halt | A cell's identity, which hashes its lineage and so its authority | Sound once its delegation is |
| A cell's certificate | Its lineage, which the certificate alone cannot tie to an authority | Every verifier compares it with a pinned identity or lineage, or takes it from an order of this mesh. The exception is a move's proof of its highest generation, which only a cell of this mesh can send. |

## What a mesh is

The first guess was the authority's hash. That stops the reviewer's case, which had its own platform root, but two runs
of `init` with the same keys gave one authority. So `init` adds a nonce. The nonce also marks a mesh that has never had
an unbound key, so that platforms, cells, programs and clients all refuse those with no state and no setting.

## Programs of earlier releases

A program checks its node's token, and so the delegation behind the node's manifest. A delegation that an old program
accepts is one that every old verifier with those roots accepts. These options were weighed and not built:

| Option | Why not |
|---|---|
| The roots sign both forms. | The holder of a staging key drops the bound form and uses the other in an older mesh. An HSM would also sign twice. |
| The key commits to the mesh, by a tweak or by grinding. | It is cryptography of our own, and the proof can be dropped just the same. |
| A high bit of the serial marks a bound key. | It cannot be dropped, but every floor, status and order would need two spellings of each serial. |
| A new order makes a cell refuse unbound keys. | It needs new state that follows recoveries and moves, and the signer floor already does. |

We chose one signature over the bound form. No verifier of any release accepts a new key in another mesh. The price is
that an old program must be rebuilt before a new key signs for its nodes. A `dev` mesh keeps the old form, since its
roots are thrown away with it. An old program's error blames the nodes, and it says nothing of itself to its platform or
the cell. So `manifest program` and `run` recognise it by the error texts in its files, and name the cause.

## Meshes that exist

Nothing in an old delegation tells a cell which mesh it was meant for, and the stored manifests carry them, so an old
mesh accepts them until its operator raises the signer floor. No unbound key can be made after that, since `root sign`
refuses. The tools refuse another mesh's old key at once, because its file names the authority. A floor did not reach
platforms, which hand out the sealing keys, so they have one too.
