# After a recovery on new machines, no program came back

Status: fixed

Found by: a tester of the operator's tools

**How it showed.** Every node's machine was lost, and the cell was recovered on new ones as the manual said. `status` was healthy, but no running program was told, and a restarted one ended `unavailable`.

**Cause.** Relays read the seats once, and the manual's steps did not restart them. It is of [C23](C23-two-runbooks-stop-programs.md)'s kind.

**Fix.** The recovery's page has that step, and the checklist points to it.

**Test.** `programs_come_back_after_a_recovery_on_new_machines`, in `crates/cli/tests/cluster/runbooks.rs`. Without the step its boot ends `unavailable`.

**Cost.** None.
