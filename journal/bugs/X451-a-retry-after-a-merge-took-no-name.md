# A `--new` that was retried after a merge never took its name

Status: fixed, and its mechanism and test have since given way to [request ids](../request-ids.md)
Found by: the tester of the redesign of `--new` and of pending floors

**How it showed.** A third directory could then call the name new too. It came with the last fix of N03, and is in no release.

**Cause.** A merge took the register, and not the notes of unfinished names.

**Fix.** It takes those of the names that it adds.

**Test.** `a_retry_takes_its_names_after_a_merge_too`.

**Cost.** None. A copy of the failed directory, or one that has merged it, has its ticket, and so counts as the same command.
