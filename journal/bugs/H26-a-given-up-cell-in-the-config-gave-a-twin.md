# A volume got an empty twin if its given-up cell was still in the config

Status: fixed

Found by: a tester of the fixes to the operator's tools

**How it showed.** Under 0.3 a volume moved away from its cell, which was then given up but kept its `[[cell]]`. After the upgrade, a
directory from before that cell signed the name with `--new`, and it booted empty beside the first volume.

**Cause.** H23 told the cells of those that are founded, and of the rules that the config lacks. A listed cell with no charter was taken for
a draft.

**Fix.** Such a cell counts as a birthplace if the register has a volume that was born there, or if it has a `gone-` file.

**Test.** `a_cell_learns_of_a_given_up_birthplace_that_the_config_still_lists`, in `recovery/copies/births.rs`.

**Cost.** That cell needs its `gone-` file. While a cell is only drafted, `--new` reads the whole register. As in H23, the upgrade's
`cell install` must run in the newest directory.
