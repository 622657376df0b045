# After the runbooks for platforms or relays, a host's store cannot restart

Status: fixed
Found by: a tester of upgrades

**How it showed.** The store ran on, and `safe-to-stop` said safe. After a crash it failed with "the image hashes to", and two such crashes stopped a volume.

**Cause.** Both runbooks replaced `tallyguard`, which the store's manifest pins. It is of [Z457](Z457-upgrading-a-host-stops-mounted-programs.md)'s kind.

**Fix.** The runbook for platforms replaces only `tallyguard-platform`. The one for relays leaves the binary of a host with a store alone. "Upgrade the stores" replaces it together with the manifest.

**Test.** `scripts/check-guide` follows both runbooks on a store's host, and restarts the store.

**Cost.** Such a host's agent is upgraded only with its store.

**What remains.** The tester's script replaces the binary by itself, and so still fails. Release 0.7 keeps no copy of the signed image, so no later release could launch it.

**What its tester tried.** "Upgrade the stores" took six hosts from 0.7 under systemd, and their stores started again after a power cut. The runbooks for platforms and relays were only read.
