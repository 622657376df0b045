# A drain signed an order for any id that its cell listed

Status: fixed, unless `--unasked` names the cell that has the volume, and the new cell has never had it
Found by: a model that read rule 9 of [the model of many cells](../many-cells-model.md), which no search covers

**How it showed.** A cell's key writes to another cell only with the operator's order, which confines a compromised cell to the volumes that it was given.
But `cell drain`, `rebalance` and `retire` took the ids for their orders from the old cell's own list.

1. A volume moves from honest cell B to honest cell C. B keeps a redirect, and the host keeps the manifest that names B.
2. Compromised cell A lists that id as its own, and the operator drains A into B. For a rebalance, A need only report many volumes.
3. A sends a record of its own making, with a higher count of moves. B puts it in place of the redirect, and the old manifest boots there on an old disk.

A tombstone that A plants in this way would also swallow the true record, if that is later moved there. Both follow from `arrival` in `state/imports.rs`. Neither was run
with a forged list.

**The first fix was not enough.** It asked every cell about an id that the register did not place in the old cell, and let it pass if none had a record. But A can work out
the id of a name that B has yet to create, and plant an empty record in C. If that volume later moves from B to C, B's redirect leads to the empty record. Or A can keep the order
until the volume has come and gone. These too are only reasoned.

| Way to close that | Verdict |
|---|---|
| Sign only for ids whose names the register has | Chosen. It is the rule of a move by name, and changes no format. |
| Have cells keep names, or signed entries, as proof | It could double a node's memory, and no existing record has one. |
| Put the birthplace in the id of a tagged name | A name of 0.4 may look tagged, and its id must not change. |
| Change the tags at each drain | Jobs lose the names that they have stored and not yet entered. |
| Refuse an entry or a move that meets a planted record | A kept order still works, and a cell can still spoil names. |

**Fix.** A volume passes if the register places it in the old cell, as for a move by name. If the register has it elsewhere, every cell must answer. None may keep it or have destroyed it,
the register's cell must have a record, and each redirect must lead to the old cell. If the register lacks it, nothing moves. A rebalance takes registered volumes first,
so jobs that go on creating seldom stop it.

**Cost.** Each plan reads the whole register once. Before a drain, the operator must merge the directories that created volumes in that cell. Where the names are lost, as a benchmark's are,
`--unregistered` goes back to the first fix.

**Tests.** `no_order_names_a_volume_that_only_its_cell_knows_of` and `no_order_names_a_volume_on_the_word_of_its_cell_against_anothers`. An old directory, and tombstones in another cell, stand in for the lies.

## A register that has missed a move

In release 0.5 it still vouched for the cell that the volume had left. Now every cell that answers is asked about every volume of a plan, and its redirects are followed.
A live record or a tombstone elsewhere stops the command. That also keeps a drain from spreading a volume that a recovery has brought back, which takes no compromised node.
The test is `the_register_does_not_vouch_for_a_cell_against_another`, in `crates/cli/tests/cluster/placement/late_changes.rs`.

**Cost.** A plan reads the other cells' lists. It was not measured.

**Open.** If the cell that has the volume is down, or `--to` or `--among` leaves it out, a compromised source is still believed. Needing every cell would close that, and would break the promise
that a drain works while another cell is down. The test is `known_issue_a_drain_doubts_the_register_though_the_cell_that_knows_better_is_down`.

**What its tester tried.** Only read. Nothing was seen beyond the limits that are listed.

## While the true cell is down

To the tools, that case looks just like a drain beside an unrelated dead cell, which P141 promises. So they refuse only the two steps by which the forged record could capture
programs whose manifests name honest cells.

| Step | Now | Test |
|---|---|---|
| The drain replaces the new cell's redirect, which leads to the silent cell | Exits 3 | `a_drain_replaces_no_redirect_that_leads_to_a_silent_cell` |
| The true volume is later moved by name to the cell with the forged record | Asks. It cannot refuse, since that move also mends one that a recovery has lost. A drain refused already. | `no_volume_is_moved_by_name_onto_another_record_of_it` |

What remains misleads only the manifests that the outdated register signs, and those would otherwise name the compromised cell itself. A true move that is in transit to the new cell just then is also caught by neither check.

**Cost.** A volume that went from B through C to A cannot be drained back to B while C is down. A move by name first asks the new cell about its volumes.

**What the tester of that work tried, before any later mending.** Only read. The new checks refused no honest drain or move in those runs. No compromised cell was played.

## Every cell is asked

From release 0.7 a drain or a rebalance [exits 3 beside a silent cell](../request-ids.md#a-drain-asks-every-cell), unless `--unasked` names it. The tests are
`no_volume_moves_while_the_cell_that_may_know_better_is_silent_or_takes_no_part`, and `limit_a_drain_believes_its_cell_against_one_that_is_unasked` for what remains.

## Why the two flags stay

**Leaving unmoved what the silent cell could have** moves nothing. A move is an order to the old cell alone, which any copy of the directory may have given. So the only witnesses are the old cell, which is the suspect, and the silent
one. Every volume could be there, and the rule is the same as removing `--unasked`. Then no volume could leave a failing cell in a drain until an unrelated dead cell was recovered or given up, against P141.

That would be worse than the bug, which gives the compromised cell no further program. The forged record misleads only manifests that are signed from the outdated register, and without the drain those would name the
compromised cell itself. The redirects on which other manifests rely are never replaced, and no later drain or move meets the forged record unnoticed.

**`--unregistered`** is for volumes whose names are lost. A cell keeps only hashes, so nothing else shows that an id was ever created, and without the flag such a cell could never be retired. Every cell must answer for
each such id, even with `--unasked`, so it can only plant a record for a name that does not exist yet. That name is created in its own cell, and a later move onto the planted record stops.
The test is `limit_a_drain_of_unregistered_volumes_believes_its_cell`.
