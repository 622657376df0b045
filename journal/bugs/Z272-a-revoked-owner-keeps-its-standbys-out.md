# An idle owner on a revoked host keeps its standbys out

Status: fixed. [Z412](Z412-a-revoked-host-read-volumes-and-its-receipts-counted.md) fixed the revoked owner.
Found by: reading takeovers beside revocations

**How it showed.** An idle `kv` with copies ran on one host, with a standby on another. Eight seconds after `order revoke-machine`, the owner still ran and the standby still waited.
A busy owner ends at its next call, and its standby then takes over.

**Cause.** A revocation leaves the record's owner as it is, so the stores go on taking that launch's beats. An idle owner asks the mesh nothing, so it does not learn that it is shut out.
A thief need never stop beating.

**Fix.** A standby with a later group than the owner's takes over whatever the beats say. A revoked host must be drained at once in any case, and the same rule deposes an owner on a hostile host that is not revoked.

The cell could instead have named no owner to the stores. But a store reads no head while beats come, so each would have had to poll: 8,000 reads a second for 40,000 volumes, to notice within 30 seconds.

Stores could refuse a revoked machine's links, which would also keep a thief from reading files until the drain. But a machine's copy of the mesh directory has no revocations, on purpose.
They would need a file of their own, which the operator would have to publish to every host, and that is most of a drain.

**Tests.** `draining_a_revoked_host_deposes_the_idle_owner_that_still_runs_there` and `a_standby_with_a_later_group_takes_over_from_an_owner_that_goes_on_beating`

**An owner that hears no store.** The check of clients' records found an owner whose links lost the stores' data, while TCP's acks still passed. Its
writes failed for 40 s, and it went on beating, since no beat is answered. Now a store that a write waits for, and that has said nothing for a second, is
sent a read of no bytes. The owner hangs up if 3 s more pass in silence, and allows up to 20 s for the appends that are ahead of that read. Answering
every beat would have doubled the stores' load. An idle owner also reads its head every 20 s, and so learns of a revocation from the mesh itself.

**Its tests.** `an_owner_that_hears_no_store_stops_beating_or_dials_again`, which catches the planted bug `OwnerNeverPings`,
`it_hangs_up_on_no_store_whose_disk_has_only_stalled` and `an_idle_owner_that_the_mesh_no_longer_serves_is_replaced`.

**Cost.** 40,000 idle owners read 2,000 heads a second.

**What the tester of its fix in 0.8 tried.** With an idle owner on a revoked host, in the middle of a drain, its standby took over after one second with the last write.

**What the tester of its fix in 0.8 tried.** One-way cuts in three runs of random faults left no volume without a writer once they ended. The reading every 20 s brought Z811. Revocations were not tried.
