# With `--cell` or its variable, `--new` signed another program's live volume

Status: fixed

Found by: a tester who ran a fleet of ten cells as a new user

**How it showed.** `TALLYGUARD_CELL` was exported, and the register lacked the name. `--new` signed it for a second program, and said nothing. Under the
same program's name, a second tenant would have had the first one's data.

**Cause.** `--new --cell` had two meanings: create it there, or take up a used name that the register lacks. A mesh of one cell never looked.

**Fix.** `--new` refuses a name in use, with or without a cell, and asks a lone cell too unless that is down. From level 5 an entry names its program, so no other can take the name before its
first boot. The second meaning has its own form: `--cell` without `--new`, and never the variable. That cell is asked, its redirects are followed,
and another program's volume is refused.

**Tests.** `a_name_that_a_cell_holds_is_not_new_whatever_the_register_says` and the two after it, in `crates/cli/tests/cluster/recovery/copies/second_cell.rs`.

**Rejected, on paper.** `set-program` right after the entry, which needs no new order. A host could boot an old manifest between the two, and its data would be given away.

**Limit.** A name that was entered for the same program, and has yet to boot, passes for new, since a command that was cut off must be able to finish.
