# Upgrading a host by the manual stops its mounted programs

Status: open
Found by: a new user who put the manual into production

**How it shows.** After "Upgrade the stores", each mounted program's standby exited 5. After the third home, PostgreSQL was gone, and no alert fired.

**Cause.** A mounted program's manifest pins the `tallyguard` binary, and no runbook that replaces that says so.

**The fix to try.** Write one runbook for upgrading a host, which copies each manifest with its binary, and rehearse it with a mounted program.

**Test.** `known_issue_the_runbooks_that_replace_a_hosts_binary_provide_for_its_mounted_programs`.
