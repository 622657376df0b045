# A contested boot ran for ten timeouts

Status: fixed, by undoing its cause

Found by: the tester of the second attempt at [K117](K117-a-boot-times-out-on-very-slow-disks.md), which caused it. No release had it.

**How it showed.** With a timeout of 2 s, late replies and rivals that kept claiming, a boot ended `unavailable` after 20 s.

**Cause.** Only the number of attempts bounded its rounds.

**Fix.** That attempt is undone. There is no test of its own.

**Cost.** K117 stays as it was.
