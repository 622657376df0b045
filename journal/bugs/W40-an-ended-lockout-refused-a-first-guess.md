# A lockout that had ended refused each launch's first guess

Status: fixed

Found by: the tester of public reports, on release 0.5

**How it showed.** Ten launches for one right guess each were all refused.

**Cause.** A launch has no lower bound on the time until a server answers.

**Fix.** Making a rule that has records waits for one query, unless the last one failed.

**Test.** `a_launch_knows_at_once_that_a_wait_has_ended`, in `crates/time/tests/rules.rs`.

**Cost.** A launch or takeover with such records takes a round trip to the time servers for each rule, and up to 2 s if they are down.

**What failed.** Waiting once for each clock. Having the refusal wait was rejected: it holds the volume's lock, and an allowed spend would
still report too little left.

**What its tester tried.** Two rules, short launches and a rule that is made late, which found X61 and X62.
