# A recovery node's order to end overtook the old node's baton

Status: fixed
Found by: the tester of the record of calls

**How it showed.** Keepers stalled briefly while their nodes were restarted to recover, or a recovery node was started just before the old node had parked. The batons stayed. The old cell later resumed beside its confirmed successor, and the next recovery lost its writes.

**Cause.** The keeper obeyed `End` while a `Park` waited on another link, or had yet to be sent.

**Fix.** The keeper first reads every link to its end. The supervisor sends `End` again once the recovery node has the directory and the ports, and stops that node if it gets no answer. X45 has the keeper that was not found at all.

**Test.** `a_recovery_node_ends_a_member_whose_baton_a_stalled_keeper_has_yet_to_read` and `a_recovery_node_ends_a_member_that_parks_while_it_starts`, in `crates/cli/tests/cluster/parking/stalls.rs`.

**Cost.** A node that runs beside a recovery node that was started by mistake has no keeper for a moment.

**Not built.** A keeper that remembers the cell as ended. After one such mistake, that seat would say that it can park, and never could again.
