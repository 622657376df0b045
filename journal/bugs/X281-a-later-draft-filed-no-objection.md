# A log that only a later draft had read did not stop a lossy successor

Status: fixed

Found by: the tester of the new rule for successors.

**How it showed.** The true disk was mounted for one draft, and then not. `recover` went on from the successor, with no flag.

**Cause.** A draft filed no objection to the earlier plans.

**Fix.** Every survey of the logs now does, unless it is a dry run.

**Rejected.** Counting a seat with an empty disk as unheard. No plan asks for that seat to be named either.

**Test.** `a_log_that_only_a_later_draft_has_seen_still_stops_a_successor`, in `crates/cli/tests/cluster/recovery/late_logs.rs`.

**Cost.** None.
