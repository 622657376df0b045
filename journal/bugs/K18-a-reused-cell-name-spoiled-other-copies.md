# Using a given-up cell's name again spoiled the other copies

Status: fixed
Found by: a tester of the fixes

**How it showed.** After the runbook's "to use its name again, rename that directory", `config merge` and `recover plan` refused the
machines' copies, and another workstation could not merge the new directory. Nothing was lost.

**Cause.** Publishing deletes nothing, so those copies kept the old cell's files under the same name.

**Fix.** The runbook says to give a later cell a new name. The tools are unchanged, and still refuse such mixed copies.

**Test.** None is new: only words changed. The tester's case passes with another name.

**Cost.** The manual no longer offers a way to use a name again.
