# A full volume with segments refused to shrink a value

Status: fixed, for a transaction that reads the value
Found by: reading the rule for deletions beside segments

**How it showed.** On a full disk of 400 MiB, a put of 50 bytes over a value of 100,000 was `too_large` at each try. The vault deletes a key by such a write.

**Cause.** A write counts as a deletion if it shrinks the state. The volume looked for the old values only in memory, since it may not read under its lock.

**Fix.** A transaction counts the old values that it has read from segments. A plain `put` reads nothing, so it still does not count, and the manual says so.

**Test.** `a_full_disk_takes_a_write_that_shrinks_a_value_which_it_has_read`
