# An old mesh directory gave a used name a second, empty volume

Status: partly fixed

Found by: the review of release 0.3, by reading

**How it showed.** A limiter was created in a second cell and locked. A copy of the directory from before that cell signed
its name with no flag, and it booted empty. So did a copy that had only missed the signing, with `--new`, though both
cells answered. The manual's `cp -r copy/cells mesh` left a directory in either state, and silenced every warning.

**Cause.** A volume's id comes from its birthplace. `manifest program` believed the directory's count of cells, and took
`--new` on trust.

**Fix.** For names that the register lacks:

- `cell install` tells every other cell of the new one. A directory that lacks a cell which another has on record signs no
  such name. This needs no file beside the key, so it holds on a second laptop.
- Without `--new` it also refuses if the signing key remembers a lineage that the directory lacks. That holds with no network.
- With `--new` it asks every cell that answers for the name's id under each other birthplace, and refuses if one has it.
- It refuses while `cells/X` has a charter that the config lacks, or a listed cell serves and has no charter here.

[The merge](A19-the-merge-believed-a-host.md) is now a command, which can also take the config's cells and the register.

**A cell's record is a program floor of 0**, named after the other cell's lineage. A new order would be tidier, but needs
a level, a new signed reply and a place in each snapshot, and does nothing for a cell of 0.2 or 0.3. A floor of 0 shuts
nothing out, is in every signed review and outlives recoveries. A tombstone under a reserved name would have counted as a
volume, and could not have named the cell.

**Tests.** In `recovery/copies/second_cell.rs`: `a_directory_from_before_a_cell_signs_no_used_name_and_spares_no_machine`
and `a_name_that_a_cell_holds_is_not_new_whatever_the_register_says`.

**Cost.** Signing new names asks each cell twice more, and waits a few seconds for one that is down. With `--new` it reads a
cell's list of volumes, or inspects each name if that takes fewer requests. A new cell uses one order number in each other
cell. A cell that is given up needs a `gone-` file. Meshes that already have two cells must run `cell install` once more.

**Still open.** The operator says `--new` of a used name from an old register, and the name has never booted, or its cell
does not answer. And with no `--new`: the directory lacks a cell, the key has never seen that cell, and the first cell
does not answer. In each, nothing that the command can read differs from a world in which the name is new. Closing them
needs every name entered in one cell before it is signed, which would end signing with no network, and would let one
closed cell stop all provisioning. The test is `known_issue_a_name_that_has_not_booted_is_taken_for_new_from_an_old_register`.
