# An owner whose enclave has been broken into can fill its stores' memory

Status: open
Found by: reading the stores' code. A test bed shows that nothing bounds the records.

A store keeps each record's digest and inventory in memory until the head has passed it. The SDK seals at most 16,384 records past its last ack, so that is little.
An owner that ignores the rule can append records and never advance. The index then grows with the log, up to the volume's signed space, in all three of its stores.
A host cannot do this, since only the attested owner appends.

**A fix** would give each volume a budget for its indexes. It must hold when the logs are read again after a restart too, and across as many as 131,072 logs.
A check at each append is not enough: the owner can call records acked, so that they are forgotten now and indexed again at the next start.

Forgetting all but each log's last two windows of records was weighed too, and not built. It bounds neither the number of logs nor their inventories. A bound
for the whole volume could forget the head's own record, behind the unacked records of several launches, so the store would have to read logs again on demand.

**Expected to fail.** `known_issue_a_store_takes_no_records_far_beyond_the_last_ack`.

**What the tester of its fix in 0.8 tried.** It is still open, with no change to try.
