# The benchmark's witness missed "not in doubt" for a write that had landed

Status: fixed
Found by: the review of release 0.3, by reading

**Cause.** A boot was matched once, against writes that were still open. A later refusal of one of them was not held against it.

**Fix.** The witness keeps the successor's content while calls are open, and matches it again at each refusal.

**Test.** `a_late_refusal_must_be_of_a_write_that_the_successor_lacks` in `lab/bench/src/witness/tests.rs`.

**Cost.** One copy of a volume's content, for each instance that is replaced with calls open.
