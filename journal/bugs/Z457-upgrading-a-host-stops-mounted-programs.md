# Upgrading a host by the manual stops its mounted programs

Status: fixed
Found by: a new user who put the manual into production

**How it showed.** After "Upgrade the stores", each mounted program's standby exited 5. After the third home, PostgreSQL was gone, and no alert fired.

**Cause.** A pack's manifest pins its file server or its interpreter, and `run` took that image from the host's own binaries, which an upgrade replaces.
The runbook for platforms also replaced `tallyguard`, which a store's manifest pins.

**Fix.** Signing a pack keeps its image in `images` beside the manifests, and `run` launches it from there. The runbooks already copied that whole directory, so it
works with the units of 0.7 too. On a host with a store, only "Upgrade the stores" now replaces `tallyguard`, together with the store's manifest.
[The journal](../units.md) has the other options.

**Tests.** `a_pack_is_served_by_the_binary_that_is_kept_beside_its_manifest`, `a_mounted_program_of_0_7_launches_from_its_unit_once_its_host_is_upgraded`,
`the_stores_are_upgraded_under_load_and_a_backup_outlasts_all_of_them`, and `scripts/check-guide`.

**Cost.** The directory of manifests holds one binary for each release that has signed a pack, until the operator deletes it. A pack's launch hashes its image once more.
A program gets a newer file server or interpreter only when it is signed again, as before.

**What remains.** Release 0.7 kept no image, so its packs need one step of the upgrade. A store whose binary is replaced by hand still cannot restart, and no metric says so.

**What its tester tried.** A mounted program of 0.7 was upgraded by the manual under systemd, and restarted with the old units and the new ones. A Python pack ran from its kept interpreter after the host's had changed, and was refused without it.
