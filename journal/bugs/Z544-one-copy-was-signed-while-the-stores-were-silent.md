# One copy was signed while the stores were silent

Status: fixed
Found by: a tester of the operator's tools

**How it showed.** With no store in reach, `--copies 1` replaced a volume's manifest with one that could never boot.

**Cause.** No word of a group passed for word of no group.

**Fix.** Signing exits 3 unless a holder shows a head with no group, or every store says that it lacks the head.

**Test.** `a_newer_key_signs_nothing_in_a_directory_that_has_missed_a_drain`

**What its tester tried.** With two stores down and the third wiped, signing one copy exited 3. With a holder up, it exited 2.
