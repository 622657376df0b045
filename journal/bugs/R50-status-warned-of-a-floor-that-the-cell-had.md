# `status` said that a cell lacked a revocation which it had just signed for

Status: fixed
Found by: repeating `the_signers_are_told_that_the_next_cell_lacks_what_only_an_unmerged_copy_knows` on a busy machine, where it failed once

**Cause.** The warning rested on the nodes' own views, and a follower applies an order a moment after the leader. That is inferred from the code, since the failed run kept no output.

**Fix.** If those views lack something and the cell is open, a signed review decides.

**Test.** `status_does_not_say_that_a_cell_lacks_a_floor_on_the_word_of_nodes_that_lag`.
