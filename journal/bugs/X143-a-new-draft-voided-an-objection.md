# A new draft of a disproved plan voided the objection to it

Status: fixed
Found by: the tester of the fixes to recovery

**How it showed.** A seat's log showed the others to be old copies. The seat came back with its disk not mounted, and `recover` carried out a new draft from those copies.

**Cause.** The objection bound only one plan, and an empty offer satisfied the next draft.

**Fix.** Objections are kept for the identity being recovered. Every draft needs a log of each such seat, unless `--without` names it, which the signers see.

**Test.** `a_seat_that_has_stopped_a_plan_stops_the_next_if_its_disk_is_gone_again`, in `crates/cli/tests/cluster/recovery/late_logs.rs`.

**Cost.** None. Any log of that seat will do, so an old copy in place of its disk is not caught by this rule.
