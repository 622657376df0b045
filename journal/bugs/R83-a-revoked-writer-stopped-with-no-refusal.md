# A revoked host's writer stopped with no refusal

Status: the test is changed, but the cause is not proved
Found by: one run of CI, in `a_host_is_revoked_under_load_and_stays_so_in_a_new_cell_and_after_a_move`. Sixty more runs did not repeat it.

**How it showed.** The test stopped its load soon after the revocation's receipt, and a writer had seen only acks.

**Two causes fit.** The writer may have been held up with four acks from before the receipt, and then sent nothing more. Or a write was acked after the
receipt, which would be serious. The test kept nothing that tells them apart. The simulator checks the second in every seed, and has not seen it.

**Change.** The test now waits for the answer to a write that was sent after the receipt. If it fails in this way again, it is the second cause.
A recorded load across many revocations should settle it.
