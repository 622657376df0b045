# A withdrawn revocation of a voter's machine can stop a recovery

Status: open

Found by: a tester of the fixes to recovery

**How it showed.** The revocation of seat 2's machine reached only leader 1, and was withdrawn. Seat 3 was then lost with
the power. The plan refused seat 2 as revoked, and had too few logs without it.

**Cause.** Only seat 2's log shows that the entry is void, and a plan believes no machine about its own revocation. The same
two logs arise if seats 1 and 3 committed it, and a thief forged seat 2's.

**Fix.** The rule stays. The plan now says that no log knows the revocation to be committed, and gives the two ways on:
another seat's log, or, if the operator withdrew the order and trusts the machine, a copy of its files on another seat. No
data is lost.

**Tried.** On paper only: let the receipt of the withdrawal void the entry. The thief of a voter's machine may have the
cell's secret, and so can sign that receipt. Asking for the signed withdrawal too stops a thief alone, but not one with the
workstation, against whom the holders check the logged floors. A sound fix would have the holders agree to drop the named
revocation, which needs a new field in the plan.

**Tests.** `a_machines_own_log_does_not_void_its_revocation_but_the_doubt_is_named`, and the expected failure
`known_issue_a_void_revocation_stops_a_plan_if_its_machine_is_the_only_witness`, in `crates/succession/tests/planning.rs`.

**Cost.** None.
