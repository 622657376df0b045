# A recovery node missed its keeper, and a later recovery lost acked writes

Status: fixed
Found by: a tester of recovery

**How it showed.** A parked cell got recovery nodes whose `--data-dir` was spelt otherwise, or that root ran beside another user's keepers. The batons stayed. The nodes restarted
after the confirmation, and the old cell resumed. `recover` said that all was well. The next recovery went on from the stale successor, and a deleted key signed again.

**Cause.** A keeper's address came from the spelling of its directory, and any failure to reach it was passed over. Nothing compared a successor with what its source did later.

**Fix.** A keeper also listens under its directory's resolved path, and under its machine and cell. A node links by either path, so it resumes however it spells the directory. A recovery
node ends the batons at all three addresses, and does not start if a keeper is there and does not confirm. `recover` fails if the identity that serves has a confirmed successor, and
[no plan goes on in silence](../late-logs.md) from a successor that the old logs outdo.

**Rejected.** One address for each seat. Keepers of 0.5 have only the old one. And a node on another directory must not link there, since it would have the keeper forget batons whose logs it cannot see.

**Tests.** `a_recovery_node_in_another_directory_still_ends_its_seats_parked_member` and `a_node_that_spells_its_directory_otherwise_still_resumes` in `crates/cli/tests/cluster/parking/recoveries.rs`, and `a_cell_that_serves_beside_a_confirmed_successor_is_not_called_well` in `crates/cli/tests/cluster/recovery/late_logs.rs`.
The tester's script passes. With `user` it cannot set up, since the recovery node refuses to start.

**Cost.** A recovery node must be run by its keeper's user. A keeper of 0.5 is found only by its own spelling, or if that is the resolved path.

**What its tester tried.** Stalled keepers, a hasty start, another spelling and another user. All held.
