# A recovery that lost a volume's first launch with copies let its old manifest boot

Status: fixed. The host's check needs the new export, and the runbook's last step covers a host that lacks it.
Found by: a tester of the core

**How it showed.** A volume was given copies, and acked writes. A recovery went back to before that. Three stores were frozen, but the old host's unit started, booted on the old directory, and acked writes.

**Cause.** Only the head said that the volume has a group, and a program with one copy asks no store. The runbook only stopped the old unit.

**Fix.** There are three guards, of which any one is enough.

- The export lists the ids of the volumes that have been signed with copies. Once any cell has been recovered, `run` asks the stores before it launches such a volume with one copy. It refuses if one has a group or is frozen, or unless every store of two zones answers. Signing with `--copies 1` heeds a frozen store too. A store that has yet to list its volumes says that it is mending, and no longer that it has nothing.
- The runbook disables the old unit, and removes the old directory.
- It then uses up an order's number. The tools refuse logs that lack the last order, so no recovery can go back past it. This guard alone holds against a hostile host.

| Weighed and not built | Why not |
|---|---|
| The program asks the stores | Its manifest names no group, and no store would take its link. |
| Signing with copies gives an order that shuts out launches with one | The old program must go on until the seed, and may have to write once more. It also needs a new kind of order. |
| The successor's charter lists the volumes with copies | The register cannot say which of them were ever launched, so the others would be lost. |
| `volume seed` marks the old directory | It runs on another host, on a copy. |

**Test.** `a_manifest_with_one_copy_stays_refused_if_a_recovery_loses_the_first_launch_with_three`, on real processes.

**Cost.** `config export` reads the register, and has one more file. In a mesh that has been recovered, a launch with one copy reads that file. A volume that is signed with copies and not yet seeded then needs two whole zones of stores to restart with one.

**What its tester tried.** Its script passes. After a lossless recovery one copy still boots when signed for three, when seeded, when signed back, on a read-only export and on an export of 0.7, and a volume never signed for three needs no store.
