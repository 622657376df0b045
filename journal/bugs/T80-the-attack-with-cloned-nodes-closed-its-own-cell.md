# The attack with cloned nodes could close its own cell

Status: fixed
Found by: one run of CI, in a guide that runs `tallyguard attack`. It then showed in 1 of 12 runs.

**How it showed.** `park-clones` and every later attack were inconclusive, after a minute's wait each.

**Cause.** Two launches race for each seat's baton. The attack assumed that the seats' own nodes win a majority. If the rivals won three seats, stopping them
parked a majority with batons that fit only the rivals' disks, which the attack then threw away. The cell was right to stay closed.

**Fix.** The rivals stop one at a time, and each seat gets its rival's disk and its vote back before the next. Three rivals now get a head start, so every run
takes the path that failed.
