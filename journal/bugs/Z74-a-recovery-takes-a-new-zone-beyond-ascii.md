# A recovery takes a new zone beyond ASCII

Status: fixed
Found by: a second reading of the rules for new names, with a script on real processes

**How it showed.** A seat's zone was changed to `Zürich` in the config of a closed cell. `recover` planned with it, and the successor has that zone.

**Cause.** A plan takes its seats from the config. The check for new zones asks the running cell which zones it has, and a closed cell cannot answer.

**Fix.** A plan takes such a zone only if the cell was founded with it, a log on offer has it, or another founded cell does. Otherwise it exits 2, as the other commands do. A refusal cannot keep a cell closed, since an ASCII name always passes.

**Test.** `a_recovery_takes_no_new_zone_beyond_ascii` was the expected failure.

**Cost.** None.

**What the tester of its fix in 0.8 tried.** A plan refused the new zone with exit code 2, with `--without` too. If the config is changed between the two applies, the recovery goes through and `status` shows the config's new name.
