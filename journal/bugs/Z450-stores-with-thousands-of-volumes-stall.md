# Stores with thousands of volumes hung, and left some uncopied

Status: fixed
Found by: a tester of copies at their limits

**How it showed.** A running store lost the files of 8,000 volumes. It answered nobody for one to two minutes, while its metrics counted those copies
as whole. After a zone's loss, spares stopped at about 5,500 idle volumes.

**Cause.** Each failure had every other volume look at its files, so the work was the square of the volumes. `call_spares` made 512 calls a round from
the start of a list, and forgot them each minute.

**Fix.** [One paced cursor](../passes-over-volumes.md), which no trigger restarts, serves every pass. Directories that nobody waits for are opened sixteen at a time.
Counting a peer's trials was quadratic too, and no longer is.

**Tests.** `a_lost_disk_costs_each_volume_a_few_looks_and_keeps_the_disks_queue_short` and `spares_are_called_for_every_one_of_many_volumes`.

**The scripts.** The lost disk's now ends in 7 s, with no silence. In the spares' script all 14,000 copies are made 40 s after the loss. But it still exits 1, since
`volume copies` has since come to count zones, and two are left. A copy that counts the stores on each volume's row passes.

**Cost.** With 20,000 volumes, the metrics are up to eight seconds old, and news of a peer takes a second to reach the last volume.

**What its tester tried.** Spares made all 14,000 copies of 7,000 volumes within 40 s. But a restarted store passes `/readyz` on an empty census until its first lap ends, which 0.7 does not (Z831).

**What its tester tried.** The lost disk's script passed. The spares' script made all 14,000 copies in 40 s, and exits 1 only because its last step now counts zones.
