# A permit was granted beside a voter whose syncs took 0.7 s

Status: fixed
Found by: the tester who checked the promises

**How it showed.** `status` said healthy in 4 looks of 10, and `order permit` tried until it met such a moment.

**Cause.** A voter was unhealthy only while one write had waited for a second.

**Fix.** A node whose last two syncs each took 500 ms says so to its peers, and the cell is then not healthy. An idle disk's probes count, so that ends by itself. Elections and spares go by the old rule.
The sync time that peers already hear would not do, since it stands still in an idle cell. The manual's 250 ms dated from when a write took two syncs.

**Test.** `no_permit_is_granted_until_a_slow_voters_disk_is_quick_again`, in `crates/cli/tests/cluster/node/slow_disks.rs`.

**Cost.** One more opinion in a heartbeat, sent only to nodes of level 6.
