# A merge brought a given-up cell back

Status: fixed

Found by: a tester of the operator's tools

**How it showed.** `config merge` of an older copy restored the cell's charter, and with `--trust` its `[[cell]]`. Commands for every cell
then failed until it was given up again. Every machine's copy keeps that charter.

**Cause.** The merge never looked at the `gone-` files.

**Fix.** Of a given-up cell it takes only the rules, if they are missing and no other cell has the name, and the register's names. It
says that it has left the cell out.

**Test.** `a_merge_takes_the_names_and_rules_of_a_given_up_cell_and_does_not_bring_it_back`, in `recovery/copies/births/given_up.rs`.

**Cost.** That cell's floors were not merged, until [K30](K30-giving-up-a-cell-forgot-its-revocations.md).
