# The `crash` attack called a correct program broken if its state included chance

Status: fixed
Found by: a tester of the fixes to the node and the platform

**How it showed.** A program whose state held a coin toss was called broken in 9 of 48 runs.

**Cause.** The fix of B12 took one other volume's agreement as proof that the same writes always give the same answer.

**Fix.** It takes 32 volumes, and stops at the first that differs. A fair coin then misleads once in billions of runs, and the
worst biased one about once in a hundred.

**Test.** `a_program_whose_state_includes_chance_is_not_broken_by_that` in `crates/cli/tests/cluster/adversary.rs`.

**Cost.** 32 launches, only for a program that is about to be called broken.
