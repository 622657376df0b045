# `volume verify` called a full volume empty

Status: fixed
Found by: the tester of the fixes of SQL, names and the gate

**How it showed.** After a sort and a `VACUUM`, it gave 0 keys and 0 bytes for 150 MB. Release 0.7 has it too.

**Cause.** It used the estimate of Z351.

**Fix.** It subtracts no deletions, so a spilled volume's figures are upper bounds.

**Test.** `neither_usage_nor_a_verifier_overlooks_small_values_beside_many_deletions`

**Cost.** Deleted values count until a merge drops them.

**What its tester tried.** The first script passes. The upper bound was about four times the true size after a sort.
