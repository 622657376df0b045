# With one cell left, `--new` signed a name that had data

Status: fixed
Found by: a tester of the operator's tools

**How it showed.** One of two cells was given up. A copy whose register lacked a name with acked data signed it with `--new` and no `--cell`.
The manifest was for the first tenant's volume. No second volume was made.

**Cause.** Having one cell to choose from was taken for the operator's having named it, which is the way to take a used name into a register.

**Fix.** Only `--cell` or its variable counts as naming it.

**Test.** `a_name_with_data_is_not_new_when_one_cell_is_left`, in `recovery/copies/births/given_up.rs`. The test after it checks the error for
a given-up cell's missing `rules.json`, which had lost its test.

**Cost.** None.
