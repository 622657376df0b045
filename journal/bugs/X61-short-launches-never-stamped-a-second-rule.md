# Short launches never stamped a second rule's spends

Status: fixed

Found by: the tester of the drivers' fixes. The fix of W40 caused it.

**How it showed.** A limit with a window of 2 s refused 25 launches in 30 s.

**Cause.** The first rule's query was followed by the clock's pause, and the launch ended first.

**Fix.** Each new rule with records waits for a query that begins after it, and cuts the pause short.

**Test.** `a_rule_that_is_made_later_stamps_its_records_and_knows_the_time_too`, in `crates/time/tests/rules.rs`.

**Cost.** One query for each rule.

**What its tester tried.** Its script, which passes.
