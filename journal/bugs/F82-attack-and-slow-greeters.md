# `attack` passed an unprotected program that greets at once and then loads slowly

Status: fixed
Found by: a tester of the fixes to the node and the platform

**Cause.** The fix of B12 allowed for a slow start only if the program does not greet.

**Fix.** Every program's time to its first answer is measured and allowed for.

**Test.** `an_unprotected_program_is_broken_though_it_starts_slowly` in `crates/cli/tests/cluster/adversary.rs`.

**Cost.** Each wait for silence is longer by three starts.
