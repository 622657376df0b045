# A confined program lost its name lookups

Status: fixed where the platform may mount, as under the shipped units. Open elsewhere.

Found by: the check of release 0.4.

**How it showed.** A DHCP client or `sed -i` replaced `/etc/resolv.conf` or `/etc/hosts`. From then on a limited key's
program could resolve no name.

**Cause.** A Landlock rule is tied to an inode, and a replaced file is a new one. All ten single files under `/etc` had this fault.

**Fix.** The shim mounts a private `/etc` with copies of those files, and brings them up to date each second. The rule is on
that folder. The folders of systemd-resolved and resolvconf are readable too, which covers a linked `resolv.conf` with no mount.
[Real programs](../real-programs.md#name-lookups) has the other options.

**Left.** A platform without `CAP_SYS_ADMIN` keeps the rules on single files.
`known_issue_name_lookups_outlast_a_replaced_file_though_the_platform_may_not_mount` shows that.

**Test.** `a_confined_program_follows_the_files_of_name_lookups_when_they_are_replaced`.

**Cost.** For each confined enclave, a mount namespace, and a thread that reads twenty small files a second.

**Why that stays.** Without that right, only a user namespace allows a mount. Its owner may trace every process in it, so name lookups would be bought with the enclave's memory.
