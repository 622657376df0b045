# The checklist spoiled the copy that a merge needed

Status: fixed
Found by: a tester of the operator's tools

**How it showed.** The mesh directory was restored from before the last recovery, and the cell lost power. The checklist
published that directory, every recovery node exited, and `config merge` of a machine's copy took nothing that helped.

**Cause.** Publishing replaced the machines' `charter.json`, and the merge looked at no other charter.

**Fix.** It takes the copy's latest generation that has a receipt of its activation. The node's error, `recover` and the
checklist now name the merge.

**Test.** `a_hosts_copy_gives_the_latest_charter_though_an_old_directory_was_published_over_it`.

**Cost.** None.
