# The benchmark's bare sessions call a recovery a broken promise

Status: open
Found by: the eleventh check, which recovered a cell under `bench --mesh --host-disk none`

**How it shows.** The benchmark reported "broken promise: program 20: it has written up to 16892, needed 16825". The head that it was given had the digest of write 16847, so nothing was lost.

**Cause.** A recovery gives each record a new epoch and counter. The check of a later head demands the session's own. It is a false alarm only if a recovery that the workload did not plan
ends before that check.

**Fix, not made.** In a later generation, accept the digest of any write from the last acked to the last sent. That loosens a check which has just failed, so it needs a second reader.

**Test.** `known_issue_a_recovered_head_with_the_last_acked_write_passes`
