# One host blocked every plan, or stalled the guided recovery

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** Seat 3's log alone had an entry of a new term. A plan with it never opened, and one without it was
refused for that term. Apart from that, a host that replayed its node's last status kept `recover --without 3` at its first
step for ever.

**Cause.** A term in which nothing had committed was taken as proof that the other logs were old. The guide believed the
status of a seat that it was told to leave out.

**Fix.** A named seat that hands over its logs is simply used (see A05). One that withholds them stops a plan only with
what it saw committed: a later pair of term and index than the chosen log ends in, or a higher index. The term comes from
the node's signed report, and catches a chosen log that ends in a deposed leader's long tail. A node that is shut out is not
believed. The guide ignores a named seat's claim to run, and says to name a seat that keeps making it. It takes a plan to have
opened only on a signed review.

**Tests.** `a_withheld_log_stops_a_plan_only_with_what_it_saw_committed` in `crates/succession/tests/planning.rs`, and
`a_replayed_status_does_not_stall_a_recovery_without_that_seat` in `crates/cli/tests/cluster/recovery/one_host.rs`.

**Cost.** `recover --without` no longer halts a named seat that is the only survivor. `recover halt` does.
