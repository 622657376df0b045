# The benchmark's bare sessions called their own unanswered claim a broken promise

Status: fixed
Found by: the eleventh check, which recovered a cell three times under `bench --mesh --host-disk none`

**How it showed.** The benchmark reported "broken promise: program 20: it has written up to 16892, needed 16825". The head that it was given had the digest of write 16847, so nothing was lost.
Its epoch and counter were the first of generation 2, and it had no owner.

**A wrong guess.** We first wrote that a recovery gives each record a new epoch, and planned to accept any digest from the last acked write to the last sent. But a recovery only clears the owner. That fix would have hidden a stranger's claim.

**Cause.** Only a claim makes such an epoch. After one recovery the session claimed its volume, and the cell stopped before the answer came. The next recovery kept that claim, and the session had forgotten making it.

**Fix.** The session remembers a claim that has had no answer. A later head may be exactly that claim, in a newer generation, or what it could be before.

**Test.** `a_later_head_may_show_a_claim_whose_answer_a_recovery_cut_off`
