# Signing copies too early strands a volume of 0.6

Status: fixed
Found by: giving copies to a volume that release 0.6 wrote, on real processes

**How it showed.** The volume was signed with copies and a program of 0.7. `volume seed` refused, because 0.7 had not yet written to it. That write needs a manifest with one copy, and
signing one was refused with "cannot go back to one". The manifest of 0.6 still ran, so nothing was lost. A copy of the mesh directory from before did sign the needed manifest, and the rest then worked.

**Cause.** The register notes the copies when they are signed. The manual states the condition first, but only `volume seed` checks it, which comes later.

**Fix.** `--copies 1` signs for a volume that has data, unless a store says that its head names a group. The register's entry stays as it is. If that store is down, the manifest is signed, but cannot claim the volume.

**Test.** `a_volume_gets_a_manifest_with_one_copy_until_its_head_names_a_group`
