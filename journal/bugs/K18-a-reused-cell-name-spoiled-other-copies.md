# Using a given-up cell's name again spoiled the other copies

Status: fixed
Found by: a tester of the fixes

**How it showed.** After the runbook's "to use its name again, rename that directory", `config merge` and `recover plan` refused the
machines' copies, and another workstation could not merge the new directory. Nothing was lost.

**Cause.** Publishing deletes nothing, so those copies kept the old cell's files under the same name.

**Fix.** The runbook no longer says to rename that directory. While its `rules.json` is there, `cell define` refuses the name, and says
to choose another. So the tools enforce the rule, for anyone who gives a cell up as the runbook says.

**Why no promise is broken.** Whoever removes that file all the same also removes what the cell's volumes need, and the only record of the
name. The tools then refuse the mixed copies, which is right, since each holds two cells under one name. They lose nothing and give no wrong answer.

**Test.** `a_given_up_cells_name_is_refused_for_a_later_one`, in `recovery/copies/births/given_up.rs`. Only the refusal's advice is new.

**Cost.** The manual no longer offers a way to use a name again.
