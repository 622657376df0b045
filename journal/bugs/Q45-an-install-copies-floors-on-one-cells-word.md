# An install copies floors on one cell's word

Status: open

**How it shows.** Finding 16 of [the model of many cells](../many-cells-model.md). Before an elder is told of a new cell, `cell install` or `--new` orders
there every floor and revocation that the elder reports. A compromised elder can invent them, and they never fall. The new cell then refuses machines or
releases that it should serve. It serves none that it should refuse.

What the elder reports before the charter is installed is shown to the holders, and an install refuses a proposal that lacks it. So only later reports go unseen.

**Why it is open.** A true revocation from another directory looks just the same, and must be passed on. The fix is a question to the operator, in two commands
that scripts run and that ask none today. The test stands in for the lie with a revocation that another directory gave to one cell.

**Test.** `known_issue_an_install_asks_before_it_copies_what_one_cell_alone_reports` and `an_install_refuses_a_founding_whose_signers_did_not_see_an_elders_revocation`.
