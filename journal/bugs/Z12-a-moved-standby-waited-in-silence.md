# A moved standby waited in silence

Status: fixed
Found by: following the manual of 0.6 on real processes

**How it showed.** A service with `--standby` and one copy was stopped, and its directory was copied elsewhere. There it said that it was ready to take over, and served nobody.

**Cause.** It waits for an owner that ends in its own directory, and cannot tell that this one is gone.

**Fix.** It says what it waits for, and names `volume promote`. To take over by itself would be a guess about a mirror.
