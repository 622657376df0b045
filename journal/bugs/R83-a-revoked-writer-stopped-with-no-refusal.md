# A revoked host's writer stopped with no refusal

Status: fixed, in the test
Found by: one run of CI, in `a_host_is_revoked_under_load_and_stays_so_in_a_new_cell_and_after_a_move`. Sixty more runs did not repeat it.

**How it showed.** The test stopped its load soon after the revocation's receipt, and a writer had seen only acks.

**Two causes fit.** The writer may have been held up with four acks from before the receipt, and then sent nothing more. Or a write was acked after the
receipt, which would be serious. The test kept nothing that tells them apart. The simulator checks the second in every seed, and has not seen it.

**The code rules out the second.** A receipt waits until a majority has applied the revocation. Each of their later votes carries its index, and a coordinator counts no vote from beyond
its own. Once it has caught up, it judges each request again before the ack. The new write loop changes only which thread takes a turn, under one lock.

**So do the records.** [The eleventh check](../checks/11-revocations-and-an-upgrade.md) sent writes at the moment of each of hundreds of receipts, under faults, and none was acked.
But acks of earlier calls often reached their client after the receipt, which is the first cause.

**Fix.** The test waits for the answer to a write that was sent after the receipt. Its first version would still have passed if that write was acked and a later one refused. It now counts the acks.

That count could still miss one late ack, since the writers had mostly been refused by then. So the test also keeps an idle program, whose only write is sent after the receipt and must be refused.
