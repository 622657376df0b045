# A test's program could cut its last line short

Status: fixed

Found by: a run of the bindings' tests

**How it showed.** `test_no_budget_is_overspent_and_transfers_keep_their_total` failed once, with `14803` among the errors' codes. No budget was overspent.

**Cause.** That is the first half of an answer. In the Rust program, a fenced caller calls `process::exit`, which makes the standard output unbuffered. Another thread's
`println!` then writes piece by piece, and the process ends between two pieces. The programs in C and Python write each line at once, and end with `_exit`.

**Fix.** Both Rust programs lock the output before they exit. The test is unchanged.

**Evidence.** A program of just those lines left a torn line in 174 runs of 600, and in none with the lock. The fix has no test of its own.
