# A name that was lost with its cell was new to an old register

Status: fixed

Found by: a developer, while closing A16

**How it showed.** A volume was created in a second cell, and that cell was given up with the volume still in it. A copy of the directory
that never had the name was refused until the operator created the `gone-` file there. Then `--new` signed the name, and it booted empty.
A copy that had registered the name in another cell, with no network, could enter it with `--new` or `order set-program`.

**Cause.** Only the lost cell and the newer register knew the name. The search of [A16](A16-an-old-directory-makes-a-second-volume.md)
took no answer from that cell for "not there".

**Fix.** The tool cannot learn which names were lost, so it enters only names that cannot have been (`ops/src/lost_names.rs`). Once a
cell is gone, a name with no record must end with `.after-loss-` and a hash of the set of gone cells. While none is gone, no such name is
entered. So a name is only ever born in a cell outside the set that its mark stands for, and losing that cell changes the mark. The set is
every birthplace that a cell or the directory knows, less the cells that answer, so a copy that is old cannot shrink it. The check is in
the one function that gives entries, and the cells already refuse whatever has none. The replicated state and the protocol are unchanged.

**Tests.** In `recovery/copies/births.rs`: `a_name_that_was_lost_with_its_cell_is_not_new_to_an_old_register`, and
`a_cell_that_is_defined_anew_under_its_old_name_creates_no_lost_name`, which loses two cells in turn.

**Cost.** After a cell is given up, every new name needs the mark, for good. That holds in the newest directory too, and if the cell had
been emptied first. A registered name with no record can then not be entered, moved or retired. A mesh of several cells creates no name with
`.after-loss-` in it before that.

**What it rests on.** The cells that remain take only entered volumes. Until the upgrade's `cell install` has run, they boot whatever
any directory signs, and that command enters its own register's names with no mark. So it must run in the newest directory, as for H23.
Until then a used name can boot empty in another cell, which breaks P10. `known_issue_it_is_safe_before_the_upgrades_cell_install_too`, in
`upgrade/two_cells.rs`, shows it. No cell can do better: it sees the same launch for a name that 0.3 signed and that has yet to boot, which must work.

**Weighed and not built.** Each would let an up-to-date directory keep plain names. None helps with a cell that was lost under 0.3, or
with its witnesses, so each would still need the mark as its way out.

- *A record of each name in a second cell.* It takes away the room that a second cell is for.
- *A count or a digest of each cell's names, kept by the others.* Two cells cannot be updated as one, so a command that is cut off leaves
  a digest that no register ever matches. A count also passes a register that has other names, which were never entered.
- *A short note of each name in the other cells.* It is exact, but needs a new table in snapshots and recoveries, a new signed query, and
  filling in for each new cell and for the names of 0.3.
- *The operator's word that the register is whole.* That is the bug again.

**Since 0.5.** The tools sign no manifest for such cells until 0.4's `cell install` has run, and never take that step themselves
([why](../oldest-release.md#several-cells)). The test is `no_manifest_is_signed_for_cells_from_before_0_4_until_that_releases_cell_install_has_run`. Running that
command in an old directory is a hazard of the upgrade to 0.4.
