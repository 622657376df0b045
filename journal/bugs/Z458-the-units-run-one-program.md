# The shipped units run only one program on a host

Status: fixed
Found by: a new user who put the manual into production

**How it showed.** Deploying a second program overwrote the first, whose launches failed at their next restart. The guide's `kv` exits at once under
its unit, so the guide's wait for it never ends.

**Cause.** Both units ran one path for every volume, took no `--set`, and counted as started before the launch. The rehearsal imitated them with a pipe that they lack.

**Fix.** Each volume has a folder, with its `image` and its `settings`. `run` tells systemd once the platform has launched the program, so a start with a wrong image fails.
The standby's unit restarts after exit code 0 too, which is what a crashed mounted program gives. The guide deploys the HTTPS limiter, one home at a time, and stops at a failure.
The rehearsal has no pipe.

**Test.** `scripts/check-guide` runs two programs on the same hosts under a real systemd, deploys a wrong image, and ends a mounted program three times.

**Cost.** The new units need a step of the upgrade. `deploy` waits two seconds on each home.

**What remains.** A release that fails only once it owns the volume passes `deploy` while it is a standby.

**What its tester tried.** With two programs on three homes, the power was cut on each home in turn and then on all six hosts, and both served again by themselves. The upgrade from the units of 0.7 restarted no program, and kept an overridden `ExecStart`.
