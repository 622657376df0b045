# A merge dropped the hosts in silence

Status: fixed
Found by: a tester of the operator's tools

**How it showed.** A trusted merge took a later plan, but not its new host. That host's store could not start from the next export, and the next plan put the scrapped
host back.

**Cause.** The merge compared only the configs' cells.

**Fix.** It adds new hosts, but none that the plan has dropped. It names hosts that differ, drained ones that the copy has removed, and a stores' manifest that differs.
`config check` warns of a group's host that is not listed.

**Test.** `a_merge_takes_new_hosts_and_names_the_other_differences`

**What its tester tried.** Merges in both directions took the new host, and named the one whose entry differed.
