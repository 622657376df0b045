# An install copies floors on one cell's word

Status: fixed

**How it shows.** Finding 16 of [the model of many cells](../many-cells-model.md). Before an elder is told of a new cell, `cell install` or `--new` orders
there every floor and revocation that the elder reports. A compromised elder can invent them, and they never fall. The new cell then refuses machines or
releases that it should serve. It serves none that it should refuse.

What the elder reports before the charter is installed is shown to the holders, and an install refuses a proposal that lacks it. So only later reports go unseen.

**Fix.** A true revocation from another directory looks just the same, and must be passed on. So `cell install` asks, unless the floor is on file in its own
directory or two cells report it. Until it is answered the new cell has no tag. `--new` passes nothing on any more.

There was a second way in. A repeated `cell install` of the lying cell itself filed all that it reported, for every later cell. It now files only what the charter or
the directory has.

**Test.** `what_one_cell_alone_reports_is_asked_about_and_the_new_cell_gets_no_name_until_then` and `an_install_refuses_a_founding_whose_signers_did_not_see_an_elders_revocation`.
They stand in for the lie with a revocation that another directory gave to one cell.
