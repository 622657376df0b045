# The upgrade from 0.1, one cell at a time, left programs down

Status: fixed

Found by: the review of release 0.3, by trying the upgrade

**How it showed.** After the first of two cells was upgraded, a volume that had moved to the other was refused as
`wrong_mesh`, and could not be signed again. The page's own commands exited 3.

**Cause.** Signing insisted on `set-program` in the volume's cell, which a cell of 0.1 does not take. The page did not say
that such a cell needs `--identity`.

**Fix.** For a cell whose charter is a file of version 1, that order is put off and the register records no program, so the
first signing after its upgrade gives it. The page has a section for several cells.

**Test.** `volumes_of_both_cells_boot_once_the_first_has_been_upgraded_from_0_1`.

**Cost.** None. Until its cell is upgraded, any program's manifest can claim such a volume, as always under 0.1.

**Not built.** Taking an answer in the old format as proof that the cell serves. Any host could give one.
