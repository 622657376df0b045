# A cell that was defined in place of the only one knew nothing of it

Status: fixed

Found by: a developer, from a lead

**How it showed.** The only cell was lost, its directory was deleted, and it was defined anew under its old name, with the `gone-` file
that `cell install` asks for. A register that lacked a lost name then created it, empty.

**Cause.** The new cell has a new lineage, so a register that has the name refuses it. But cells were told only of birthplaces whose rules
the directory or another cell had. Here the `gone-` file's name was all that was left, so the mark of
[H10](H10-a-name-that-was-lost-with-its-cell.md) would not have been asked for either.

**Fix.** Every `gone-` file counts as a birthplace, with zeros for the digits that its name lacks, and the cells are told of it. So a copy
that lacks the file is asked for it.

**Test.** `the_only_cell_is_remembered_by_the_one_that_is_defined_in_its_place`, in `recovery/copies/births.rs`.

**Cost.** A mesh whose first cell was scrapped after holders had enrolled needs marked names, even if that cell never had a volume. A
`gone-` file that was made by mistake counts for good once the cells have been told.
