# A store that could give no receipt counted as whole

Status: fixed
Found by: testers of outside assumptions and of hostile hosts, on real processes

**How it showed.** A store that the mesh refused showed every copy as whole, and no alert's series changed. So did one that a fenced owner's beats kept from reading the head, for as long as those came.
For the same reason, `stores safe-to-stop` counted a store with a full or read-only disk, which is the store's half of Z408.

**Cause.** A store judged itself by its old files and the last head that it was told of. Each beat put its next reading off.

**Fix.** Each store keeps [one verdict](../store-fitness.md) on its disk and its way to the mesh, which counts, peers' questions, metrics and `/readyz` all use. The gauge `tallyguard_store_unfit` has an alert.
No beat puts a reading off past 10 minutes, or past 2 s after a count that names another head.

**Tests.** `a_store_that_could_give_no_receipt_is_not_counted_though_it_has_the_head`, `the_metrics_show_an_unfit_store_though_nobody_asks_and_its_owner_beats`, `a_fenced_owners_beats_keep_no_store_from_the_head`
and `no_number_of_counts_costs_more_than_a_reading_a_second`.

**Cost.** About one sync and one reading a minute for each store, and up to ten syncs and one reading a second while it is counted. Each volume with an owner costs each of its stores a reading every 10 minutes,
which is 400 a second for 40,000 volumes in groups of six. A count waits up to 3 s for a stalled disk.

**What its tester tried.** A store with a full disk was not counted for any volume, and a revoked one counted as down. Stalled disks and a fenced owner's beats were not tried.
