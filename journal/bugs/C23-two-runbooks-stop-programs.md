# Two runbooks stopped programs

Status: fixed

Found by: the review of release 0.3, by trying the runbooks

**How it showed.** On a mesh with no gateways, a program stopped once its volume had moved to a new cell. And the second
program that was moved to another host was refused as `corrupt`.

**Cause.** "Add a cell" restarted only gateways, and an agent reads the config once. "Move a program to another host" used
one staging directory for every volume, and never emptied it.

**Fix.** The first says to restart the agents. The second has a directory for each volume, and `--delete`. The copy to the
new host deletes nothing, since a slip there could destroy the only true disk.

**Tests.** `two_programs_change_hosts_from_one_shell`, and `with_no_gateways_a_program_follows_its_volume_to_a_new_cell`.

**Cost.** None.

**Seen to fail.** The second with the agents' restart taken out. The first passed on the old runbook, since both volumes had one log of the same name. One now has two, and it fails with `corrupt`.
