# With a host gone in each zone, a recovered volume could never boot

Status: open
Found by: a tester of the core

**How it showed.** A volume's three spares were gone for good, and a recovery lost nothing. Three whole copies never booted again. One replacement did not help, and `stores plan` refused a second.

**Cause.** The first boot after a recovery needs every store of two zones. A replacement makes one zone whole, and the next needs a boot.

**What was tried.** Commit c3cb5ce3 took a member that two zones call revoked for content, once all others were. That [lost writes](Z1070-revoked-stores-were-excused-with-their-proof.md), and was undone.

**What is left to try.** A signed order of its own, which says that a host's disk is gone, and never excuses a host that answers.

| Weighed and not built | Why not |
|---|---|
| A manifest lists the gone members | Nodes and platforms of release 0.7 could not read it, and every program would have to be signed and restarted. |
| `stores plan` changes a second zone | The old manifest could then get a write acked by two dropped hosts. |
| A host that the config lacks counts as gone | Nobody signs that, and a directory that is out of date would say it too. |

**Test.** `known_issue_a_volume_with_a_host_gone_in_each_zone_boots_after_a_recovery`.

**What its tester tried.** The way out works, and two homes revoked before the lost writes let no old state boot. Two that are revoked during the outage are excused though they still run with their proof, and the volume rolls back (Z1070).
