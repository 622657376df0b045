# What a cell's silence shows

Each command decided for itself whether a file, an old review or silence proved something. So a cell that served was given up
([W16](bugs/W16-give-up-called-a-serving-cell-lost.md)), a rebalance filled a cordoned cell ([W18](bugs/W18-a-rebalance-ignored-a-later-cordon-or-floor.md)),
and a move to a lost cell was awaited for ever ([W26](bugs/W26-a-move-to-a-lost-cell-blocked-its-source.md)).

## The rule

Files say whom to ask. A step that cannot be undone needs a fresh answer. `CellStanding::of` classes a cell:

| Standing | A step that needs the cell | A step that can do without it | `give-up --lost` |
|---|---|---|---|
| Answering | Goes on | Goes on | Exits 2 |
| Given up | Exits 2 | Passes over it | Finishes |
| Unknown, with no sign of life | Exits 3 | Passes over it | Goes on |
| Unknown, and a node reports a majority | Exits 3 | Passes over it | Exits 3 |
| Unknown, and another identity of it has signed | Exits 3 | Exits 2, or names it as missing | Exits 2 |

## The options

| Option | Verdict |
|---|---|
| Check for a later identity in `give-up` alone | Too narrow. A founding took such a cell for down too, and went by the floors on file. |
| Let every command need every cell | One dead cell would stop a drain of any other. |
| Use a silent cell's saved redirects on every trail | Unsafe. A recovery can bring a volume back, and orders rest on trails. Only `give-up` does so, and only after a trusted copy has given that cell up. |
| **One function, and each step says whether it needs the cell** | Built. The question for a later identity runs beside that for a majority, so a silent cell is waited for no longer. |

Only the last was built.
