# `order retire --cell east` destroyed a volume of another cell

Status: fixed

Found by: a tester who ran a fleet of ten cells as a new user

**How it showed.** A list had one name from each cell. The command destroyed both, and exited 0.

**Cause.** `--cell` belonged to the group `order`, so every verb took it. `retire`, `set-program`, `move` and `submit` found their cells in the
register or in the order's file, and never read it. The compiler reports a field that nothing reads, but one verb that reads it is enough.

**Fix.** A verb now only drafts orders. One function then compares each order's cell with `--cell` or `TALLYGUARD_CELL`, before any question,
signature or request. A move may name either of its ends. [The audit](../ignored-flags.md) has the other flags that were ignored.

**Tests.** `crates/cli/tests/cluster/flags.rs`. One walks `--help`, and gives every verb each flag of its group with a value that it cannot
pass over. It fails for a flag that has no such probe.

**Cost.** A script that exports `TALLYGUARD_CELL` and retires other cells' volumes now exits 2, and must unset it.
