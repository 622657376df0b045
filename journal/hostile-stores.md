# Attacking copies on real processes

**The problem.** The simulator showed that copies survive a hostile zone, but it has no sockets, attestation or real directories. Users also had no way to try their own program with copies.

## What a forged disk means with copies

A program with copies has no disk, so the benchmark refused `program-rollback`, `program-tamper` and stale clones.

| Meaning | Why not, or why |
|---|---|
| Show the launch only forged stores, and expect a refusal | It needs a second set of stores for each launch, or fake ones whose answers the benchmark writes itself. |
| Cut the launch off from the other zones | It is refused for want of two zones, whatever its copy holds. That check could not fail. |
| **Forge the copy in the program's own store, and expect the latest state** | Chosen. It is what one host can do, and it makes the store mend. |

`attack` does both on real stores: first one zone, and then all three, where the boot must be refused.

Small mixed workloads with random faults then found no fault of the product. They found three of the benchmark: two checks took a standby's win for an error,
and a zone's loss could kill nodes in the middle of a recovery.

## How a store lies

A host cannot forge a receipt on the wire, so a scene with only a host's powers shows little of the program's own checks. The scenes have both kinds.
`impostor-stores` reroutes and replays bytes. The rest use a small store that lies in one of five ways, and that only a throwaway mesh signs.
Planting lies in the real store would have worked only with debug assertions, and users run release builds.

To keep a write from the other zones, the scenes kill those zones' stores. Cutting only the program's links would leave a race: an honest store could fetch the write from the hostile zone before that was wiped, and the control would then pass.

## The controls

| Attack | Control |
|---|---|
| `zone-wipe` | One receipt is enough. |
| `forged-receipts` | Any two stores will do. |
| `replayed-receipts` | A receipt for any digest counts. |
| `impostor-stores` | A link takes any machine's store. Its second half, the recording, has no control: that needs a broken cipher and a second bug. |
| `old-manifest` | A launch with an earlier group may claim. |
| `poisoned-mending` | A store mends without a check. |
| `flooding-stores` | A boot fetches any length on one store's word. |
| `store-rollback`, `store-fork`, `store-flip`, `store-swap`, `lying-stores`, `full-quota` | `hopeful-kv`, which carries on from memory when the SDK refuses. No one planted bug makes the SDK boot on an old state, since the digest is checked twice. |

The bugs were planted on one thread until now. A control's signed argument, such as `kv+OneReceiptIsEnough`, plants one in a whole process.

The scenes found no lost write and no wrong answer. [Reading for what a hostile host could use up](bugs/Z240-hostile-links-used-up-stores-and-programs.md) found eight unbounded queues and loops.
