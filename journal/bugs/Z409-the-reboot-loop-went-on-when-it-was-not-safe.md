# The reboot loop went on when it was not safe

Status: fixed
Found by: a tester of the operator's tools

**How it showed.** With one zone down, the manual's loop printed "not safe" and stopped a second zone's store.

**Cause.** The line lacked `|| break`, and the rehearsal's shell exits at any failure, which hid that.

**Fix.** The loop breaks. The steps that replace a disk are chained to their check too.

**Test.** The end of `no_write_fails_while_every_host_is_rebooted_and_a_disk_is_replaced`

**What its tester tried.** The loop and its test were only read. Nothing was found.
