# A link from a left path to another directory keeps a node in `old_log`

Status: fixed

Found by: the tester of the last three fixes.

**How it showed.** The cell stayed down through restarts. This is the rest of X520.

**Cause.** By reading, a linked path leaves the list only if it leads to the data directory itself.

**Fix.** None in 0.6. To try: drop it if its target has no log.

**Test.** None in the project. The finder's script shows it.

**Since 0.7.** The lists of left directories are gone, and so are the tests named above. [A parked member resumes only in its own directory](../one-home.md), which `crates/cli/tests/cluster/parking/copies.rs` tests.
