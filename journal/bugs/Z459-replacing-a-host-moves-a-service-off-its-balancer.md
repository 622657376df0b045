# Replacing a host moves a service off its load balancer

Status: fixed
Found by: a new user who put the manual into production

**How it showed.** The first launch with the new manifest took over on the new home, which the balancer did not list. This was seen once.

**Cause.** The guide's balancer listed only the three homes, and the runbook could launch on the new home first.

**Fix.** The balancer lists the whole group, and the runbook adds the new host to it first. In case that is forgotten, the runbook also restarts the service on a home that stays,
before it deploys to the others. That restart is in good order, so a drain no longer fences the owner, which raised `TallyguardInstanceFenced`.

**Test.** `scripts/check-guide` drains a host behind an HAProxy that knows only the old homes.

**Cost.** During a drain, the service has no standby for a few seconds.

**What its tester tried.** The tester only read the change and its test, and ran no drain.
