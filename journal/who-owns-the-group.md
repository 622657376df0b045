# Who says which group a volume has

## The problem

Four parties each had an idea of a volume's group: the register, each manifest, the head, and each store. Nobody owned it, and six bugs came of that.
The tools went by what was signed ([Z180](bugs/Z180-a-launch-that-only-reads-leaves-the-old-group-in-power.md), [Z181](bugs/Z181-the-count-ignores-the-owners-group.md),
[Z183](bugs/Z183-signing-copies-too-early-strands-a-volume-of-0.6.md)), a merge by the higher number ([Z182](bugs/Z182-a-merge-gives-a-volume-a-group-that-lacks-it.md)), and a store by any manifest that it was shown.
The worst let hosts that had been drained before a volume's first write get that write acked, and lose it.

## The options

Only the last was built.

| Owner | What it would take | What it leaves |
|---|---|---|
| The cell's row, set by each claim | A group in every session, row, snapshot and move. A recovery can lower a cell's level, so each needs two forms. | A volume that is never launched has no row, so the worst bug stays. |
| The cell's policy, by an order that retires a group | One more kind of floor, to carry through recoveries, moves and merges. Floors have had more bugs than any other mechanism. | The tools would still have to ask each volume whether the order is safe, since it strands any that has not moved. |
| **The head** | The head is the cell's own record, and its digest already covers the group. Only an empty volume had none. | Each volume must be launched once in each drain, even if it never has been. |

## The rules

1. Every launch whose group the head does not name writes a record at once, also in an empty volume.
2. The register says only what was signed: the first group and the last. The tools ask the stores which group the head names, and count, merge and sign by that.
3. A group is not replaced until every volume that had a manifest for its predecessor has a head that names it. So no manifest that can still claim a volume has dropped hosts in two zones.
4. Stores refuse a launch whose group has been replaced, and two zones' refusals end it. A standby with a later group than the owner's takes over at once.
5. Groups are ordered by their key's serial first. So a volume that has changed its group is not signed with an older key than it has had.

[The model](../lab/models/tests/copies/groups.rs) drains all three zones, with any signed manifest launched at any time and one hostile zone. Its 673 states lose nothing. It loses a write if the tools go by what was signed,
if they pass over an empty volume, or if an older group may claim. Without rule 1, a volume that only reads can never be drained. The simulator catches the two planted bugs that lie in the SDK.

At first rule 4 covered only waiting standbys. The simulator then drained 6,272 hosts in 1,500 seeds among all its faults, and in one seed a launch that was three groups behind ended `corrupt`:
the dropped stores lacked the head, and the last one lied. A rehearsal found the need for the rule's second half, since the owner ran on the drained host and no new standby would depose it.

Rule 1 costs each new volume one write at its first boot.
