# A restarted store passed `/readyz`, though it had no copy

Status: fixed
Found by: a tester of the stores with many volumes

**How it showed.** A store with 7,000 labels, no log and no peer was ready for 1.5 to 2.0 s after it had read its labels. Like release 0.7, it was also ready before it had read them.
So a rollout that waited for `/readyz` went on at once.

**Cause.** Since [Z450](Z450-stores-with-thousands-of-volumes-stall.md) the store publishes the last census that has ended. After a start that is one of no volumes, and
`/readyz` took its zeros for good news. A wiped store that learnt its volumes from its peers had the same gap.

**Fix.** As many volumes as the store has beyond the last census count as mending. The store also notes when it has read its labels, and is not ready before.

**Tests.** `a_restarted_store_counts_its_volumes_as_mending_until_a_census_has_reached_them` and `a_store_is_not_ready_before_it_has_read_its_labels`.

**Cost.** A new volume keeps a store unready until a census has reached it, which can take two laps at 5,000 volumes a second. So a store with thousands of volumes
that gets new ones every few seconds is seldom ready. The census is still a sample, so a volume that changes shows only in the next.

**What its tester tried.** A store with 3,000 labels and no log was never ready in three restarts. Empty stores were ready, and sound ones were ready within half a second of a restart.
