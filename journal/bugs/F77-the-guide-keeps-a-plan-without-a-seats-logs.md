# The guide kept a plan that lacked the logs of a seat that had come back

Status: fixed

Found by: a lead from testers, confirmed by reading

**How it showed.** After `recover --without 2`, seat 2's recovery node was started so that its logs would be used. The guide
went on asking for signatures on the old plan.

**Cause.** A saved plan was kept if it left out the named seats and its own nodes ran.

**Fix.** Until a plan has been sent to the nodes, the guide asks the seats whose logs it lacks. If one offers logs, it
drafts again, and keeps the new plan only if that reads all the old seats and more. So a host can void the signatures once
at most.

**Tests.** `the_guide_plans_again_once_a_seat_that_was_left_out_offers_its_logs` in
`crates/cli/tests/cluster/recovery/links.rs`.

**Cost.** Each run waits up to 5 s for a named seat that drops packets.

**Since then.** [W47](W47-a-draft-outlived-a-returned-seat.md) replaced this rule.
