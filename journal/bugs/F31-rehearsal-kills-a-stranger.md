# The manual's `stop` could kill an unrelated process

Status: fixed
Found by: a developer, from one failure of a runbook's test

**How it showed.** In `the_checklist_recovers_a_cell_and_its_command_can_be_repeated_at_every_step`, a recovery node that had
said `ready` was gone a moment later. Process ids were wrapping round every minute or so.

**Cause.** The rehearsal's `stop` killed whatever id its file held, even after that service had exited, as a halted node
does. Another test's process may by then have that id. That this ended the node is inferred, and was not seen.

**Fix.** `stop` kills only a job of its own shell that has not exited. The first fix used `jobs -p`, which a tester showed to
list exited jobs too.

**Test.** `stopping_a_service_that_has_exited_kills_nothing_else` in `crates/cli/tests/cluster/diagnoses.rs`.

**Cost.** None.
