# A launch with an earlier space took the volume, and could not write

Status: fixed
Found by: a tester of the stores

**How it showed.** A volume grew past its first space, and a standby with the first manifest took over. Even a deletion ended it with `io`, at each
restart.

**Cause.** `SignedSpace::inherit` took more than the quota without a word, and `grow` then refused every append.

**Fix.** The head's record lists every file with its length. A boot that finds more than its signed space ends at once with `bad_request`, and names both sizes. It has neither claimed nor fenced
by then, so an owner goes on, and a standby with the new manifest takes over. That also covers a seeded volume that is too large. Recording the space in the inventory would have changed a
format that stores of 0.7 parse.

**Test.** `a_launch_with_an_earlier_space_is_refused_and_leaves_the_owner_alone`.

**Cost.** One sum for each boot. A waiting standby holds no state, so it finds out only when it would take over.

**What its tester tried.** Files just below the earlier space still let that launch fence the owner and then refuse every put (Z823). Deletions worked at every size that was tried, up to 99.4 of 100 MiB.
