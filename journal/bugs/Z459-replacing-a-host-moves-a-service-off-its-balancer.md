# Replacing a host moves a service off its load balancer

Status: open
Found by: a new user who put the manual into production

**How it shows.** The first launch with the new manifest took over on the new home, which the balancer did not list. This was seen once.

**Cause.** The runbook says nothing of balancers.

**The fix to try.** Say to list the whole group in balancers and proxies, and to add a new host first.

**Test.** `known_issue_the_runbook_that_replaces_a_host_provides_for_load_balancers`.
