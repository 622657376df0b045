# A given-up cell gave a name a second volume

Status: fixed, unless a cell is compromised
Found by: the model of many cells, and then the tester of the operator's tools

**How it showed.** The only cell was parked, given up and replaced. It resumed. Release 0.4's tools signed for it a tagged name that was in use in the new cell, and that booted empty.

**Cause.** The old cell was never restricted, and only the tools refused a tagged name for a lone cell.

**Fix.** No node of an unrestricted cell lets a session create a name that ends like a tag, and the SDK then ends with `not_attested`. From level 6 no numbered order creates one either.

**What failed.** At first the node answered `NotEntered` to any claim of an unknown volume from such a session. But a program repeats its claim to the cell that its volume is
still moving to, so honest boots were refused. The simulator showed that in about one seed of 300, such as 244.

**Test.** `a_lone_cell_creates_no_name_that_ends_like_a_tag`, in `crates/cli/tests/cluster/spellings.rs`, and the model's `a_given_up_cell_that_runs_on_creates_no_tagged_name`.

**Cost.** A name that 0.4 signed, that happens to end like a tag and that has never booted, now never will. A program of 0.5 reports that as `unavailable`.

**Open.** A compromised first cell serves whatever 0.4's tools sign for it, and those tools believe a compromised cell after a retirement. No code of this release takes part in either, so none can mend them. They are in `limits_that_remain` of the models `names` and `retiring`.

**Since release 0.8** those tools cannot read a new signing key, so replacing the keys ends both. The test is `the_tools_of_0_4_refuse_a_new_signing_key`.

**What its tester tried.** The first script passes. The fix makes a program of 0.5 report a lost record as a new volume, and not as `mesh_behind` (X83). That has since been fixed.
