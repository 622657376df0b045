# A withdrawn revocation was carried out by the next recovery

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** A revocation reached only a leader that was cut off, and was withdrawn. The next plan revoked the
machine for ever.

**Cause.** A recovery node reported the floors of every entry in its logs, committed or not.

**Fix.** It signs a `LogReport`, with the committed floors and each log's tail apart. A plan takes all committed floors,
and each tail unless some log ends in a later term. So it always keeps the chosen log's tail. The later log counts only if
its node is not one that the tail shuts out, so a thief's log cannot void the revocation of its own machine. Holders check
the same from the reports, and a founder checks its own committed floors and the chosen log's tail.

**Tried.** Dropping a tail only once another log knows that a later term has *committed*. A log need not know that its last
entries committed, so the withdrawn order could still come back.

**Tests.** `a_floor_that_only_a_deposed_leader_logged_is_not_carried_out_by_a_recovery` and
`a_revocation_that_may_yet_have_committed_is_in_the_charter` in `crates/mesh/tests/cell/revocation.rs`.

**Cost.** `LogReport` replaces `LoggedFloors`, so the tool and the recovery nodes must be of one release.
