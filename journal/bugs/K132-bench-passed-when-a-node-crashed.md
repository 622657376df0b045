# `bench` exited 0 when a node crashed by itself

Status: fixed

Found by: a reading of the checkers.

**How it showed.** The crash was only a figure in the report.

**Cause.** That figure also counted the panics that a workload asks for.

**Fix.** It leaves those out, and any other crash fails the run.

**Cost.** None.

**Tests.** `a_node_that_has_crashed_by_itself_fails_the_run` in `lab/bench/src/report.rs`, and `a_panic_that_a_fault_has_asked_for_is_no_crash` in `crates/cli/tests/cluster/bench/node_faults.rs`.

## Clones and relays

Their crashes went uncounted, as did the platforms'. They now fail the run too: `a_clone_a_gateway_or_an_agent_that_crashes_by_itself_fails_the_run`, in the same file.

## The history checker

It took any failed boot for a rival, so it could not see a boot that fenced the owner and was then refused (H96). A boot that ends `missing`, `stale`, `forked` or `corrupt` no longer excuses a fence.
That has a kind of its own, `fenced_by_a_refused_boot`, since a host that spoils the disk just after the fence can cause it too. The simulator excuses it only by a recovery.
The test is `a_boot_that_failed_before_an_owner_began_or_for_its_disk_is_no_rival_of_it`, in `lab/check/tests/histories/doctored.rs`. The checker still knows only keys and values.
