# The `crash` attack called a correct program broken if its state included chance

Status: fixed
Found by: a tester of the fixes to the node and the platform

**How it showed.** A program whose state held a coin toss was called broken in 9 of 48 runs.

**Cause.** The fix of B12 took one other volume's agreement as proof that the same writes always give the same answer.

**What failed.** The first fix compared 32 volumes. A coin that seldom falls on one side still misled it in about one run of a hundred, and more volumes would only move that to a rarer coin.
We also considered asking only the volume's own owner. That gives no verdict on a program whose probe writes.

**Fix.** After an odd state, the attack takes new volumes in pairs, and crashes one of each. An odd state with no crash shows chance. The program is broken once 16 crashed volumes are odd first.
Chance treats both of a pair alike, so whatever its bias, it does that in less than one run of a million.

**Tests.** `nor_is_one_whose_rare_outcome_at_first_falls_only_on_crashed_volumes` and its two neighbours, in `crates/cli/tests/cluster/adversary.rs`.

**Cost.** A broken program takes 48 launches or more, where it took 32. After 256 pairs the verdict is `inconclusive`. The worst coin gets that in about one run of 700, and so may a program that fewer than one crash in 16 garbles.

**What its tester tried.** Correct programs with a fair or a biased coin held in 18 runs of 18. Those that lose or garble every write were broken in 27 of 27. One that does so only at times can still hold, since one sound crash ends the attack.
