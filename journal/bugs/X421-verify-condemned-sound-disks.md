# After an upgrade, `volume verify` exited 5 for every sound disk

Status: fixed

Found by: the third tester of the operator's tools. It is in release 0.5.

**How it showed.** The verifier's manifest named the old binary. The platform refused the launch, with the exit code of a refused disk, and
a runbook says to retire refused volumes.

**Cause.** The command compared the manifest's arguments and volume with its own, but not the image.

**Fix.** It compares the image too, and exits 2. The changelog has the step. The runbook names the three refusals by a cell that concern the
verifier: they are alarms, and keep exit 5.

**Test.** `a_verifier_that_is_signed_for_another_binary_condemns_no_disk`.

**Cost.** None.

**What its tester tried.** Their scripts pass, and the changes were read. No variation was run.
