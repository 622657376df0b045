# A late founder never joined

Status: fixed
Found by: following the manual of 0.6 on real processes

**How it showed.** A node started with `--start found` just after `cell propose`. It still awaited a charter once its machine had one.

**Cause.** The supervisor started a node again that a recovery had left behind, but not one that a founding had.

**Fix.** The same rule now covers both.

**Test.** `a_founder_that_starts_after_the_proposal_joins_once_it_has_the_charter`
