# Two tests raced with the cell

Status: fixed
Found by: one run of CI

- `the_signers_are_told_that_the_next_cell_lacks` asserted that `status` no longer has the word "lacks". A supervisor says that too, until it next looks at a charter
  that has just arrived. It failed 31 of 88 repeats. The test now looks for both of the warnings about floors at once, and waits for the word to go.
- `a_cut_at_each_step_of_a_swap` demands that one cut fall in joint consensus, and aimed only once. It missed once, and not in 24 repeats. It now aims up to six more times,
  and checks every write after each.
