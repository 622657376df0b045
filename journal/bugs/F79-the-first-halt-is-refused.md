# A survivor refused the first `recover halt`, and obeyed the next

Status: fixed

Found by: a lead from testers, and one run of `a_lost_majority_is_recovered` on a loaded machine

**How it showed.** The command exited 3: "the halt order is not for this node's present outage; give it again".

**Cause.** A node gives no challenge, or drops the one it gave, at any moment at which it may have a majority, such as when
a restarted peer has linked and not yet spoken. The command asked only once.

**Fix.** While a node refuses and the cell signs no review, the command takes new challenges and gives the order again, for
up to 5 s. The nodes' own rule is unchanged.

**Tried.** The first report spoke of five voters of mixed releases, and 6 runs of 7. That rate did not show, so this may not be what
the testers saw. With 0.2 or 0.3 beside this release, 12 halts by the signing key, after three nodes were killed or
restarted, all exited 0, as did 2 root halts with 0.3. A root halt beside two nodes of 0.2 exits 3, truly: they cannot read
it, `draft-halt` warns of that, and `recover halt` then stops them.

**Tests.** `a_survivor_that_doubts_its_outage_for_a_moment_is_halted_by_the_same_command` in
`crates/cli/tests/cluster/recovery/halts.rs`.

**Cost.** A lasting refusal is reported 5 s later, or one more round of timeouts later if a seat is silent too.
