# A merge counted the volumes that differ, and did not name them

Status: fixed
Found by: a tester of release 0.4

**How it showed.** `config merge` said to give `order move` or `order set-program` for so many volumes. The manual promised their names.

**Fix.** It prints a line for each, and also names the first twenty that it adds or moves.

**Test.** `a_trusted_merge_takes_the_later_move_and_names_each_volume`.
