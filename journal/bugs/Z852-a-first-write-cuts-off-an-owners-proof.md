# A first write cuts off an owner's proof before it has made its own

Status: open
Found by: the fixer of [Z851](Z851-a-first-write-removed-the-inherited-proof.md)

**How it shows.** With one copy, a launch's first write first cuts the old log back to its last acked write, and removes logs that were never acked. Unless the earlier owner had closed, those held the proof of the last ack. If the launch dies
before its new log is there, and a recovery loses just that ack before another launch has idled, the volume boots without it.

**Cause.** Tidying comes first, because the rule for room counts the zeros at a log's end as free.

**No fix has been built.** Three are left to try, and all need the tests of full disks. One is to leave a log with only a header before tidying, which costs each launch's first write two syncs.
Another is to tidy after the first record wherever there is room. The cheapest is to cut the log after its proof, as a close does, and to count as proof only what tidying keeps.

**Test.** `known_issue_an_owners_proof_outlasts_a_crash_in_the_next_launchs_first_write`
