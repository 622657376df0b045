# Signing copies too early strands a volume of 0.6

Status: open
Found by: giving copies to a volume that release 0.6 wrote, on real processes

**How it showed.** The volume was signed with copies and a program of 0.7. `volume seed` refused, because 0.7 had not yet written to it. That write needs a manifest with one copy, and
signing one was refused with "cannot go back to one". The manifest of 0.6 still ran, so nothing was lost. A copy of the mesh directory from before did sign the needed manifest, and the rest then worked.

**Cause.** The register notes the copies when they are signed. The manual states the condition first, but only `volume seed` checks it, which comes later.

**A fix.** Let an explicit `--copies 1` sign such a manifest, with a warning, and leave the register's entry as it is. That manifest cannot claim a volume that has been written with copies.
