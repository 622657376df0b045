# A withdrawn revocation of a voter's machine can stop a recovery

Status: fixed

Found by: a tester of the fixes to recovery

**How it showed.** The revocation of seat 2's machine reached only leader 1, and was withdrawn. Seat 3 was then lost with
the power. The plan refused seat 2 as revoked, and had too few logs without it.

**Cause.** Only seat 2's log shows that the entry is void, and a plan believes no machine about its own revocation. The same
two logs arise if seats 1 and 3 committed it, and a thief forged seat 2's.

**Fix.** No file can tell those two apart, so the holders decide. `recover plan --revocation-withdrawn SEAT` believes that
seat's log like any other. The proposal names the machine, a holder's own check refuses it if it does not, and `root sign`
warns. The flag drops nothing that a log knows to be committed, that the latest term's log has, or that the directory holds.

The name is in the proposal and not in the charter. What the holders sign is the charter's floors, and only they check those
against the logs that were not chosen. So the nodes and the protocol are unchanged.

**Tried.** At first only advice, to copy the seat's files to another machine. That told the holders nothing. On paper: let the
receipt of the withdrawal void the entry. The thief of a voter's machine may have the cell's secret, and so can sign that
receipt. Asking for the signed withdrawal too stops a thief alone, but not one with the workstation.

**Tests.** `the_signers_may_drop_a_revocation_that_only_its_own_machine_shows_to_be_void` in
`crates/cli/tests/cluster/recovery/spares.rs`, on real processes. The model of the holders has no floors, so
`a_revocation_is_dropped_only_if_a_later_log_that_is_believed_lacks_it` in `crates/succession/tests/planning.rs` runs the
planner and the holders' check through 2,304 sets of disks and flags instead.

**Cost.** A flag, and a field that only such a proposal has. Holders who agree wrongly let a thief's log in.

**That last cost has no fix.** The two histories under Cause give the same files, so a rule that refuses the thief also loses the honest cell for good. Without the flag the plan is refused, which is the safe default.
`limit_signers_who_wrongly_call_a_revocation_withdrawn_let_a_forged_log_in`, in `crates/succession/tests/planning.rs`, shows it.
