# The reports of a majority that was no quorum settled a successor

Status: fixed

Found by: the tester of the rule for settled successors.

**How it showed.** With a threshold of three of three, two confirmations let `recover` pass over a receipt, and a retired vault signed
again. Release 0.5 refuses.

**Cause.** `is_reported` counted a majority of the roots.

**Fix.** It counts the authority's quorum.

**Test.** `the_reports_of_a_majority_that_is_no_quorum_settle_nothing`, in `crates/succession/tests/planning.rs`.

**Cost.** None.

**What its tester tried.** The first script, and no variation.
