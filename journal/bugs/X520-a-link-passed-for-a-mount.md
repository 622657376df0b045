# A link at a deleted directory's path kept a cell down

Status: fixed

Found by: the tester of the mends to left directories and hooks.

**How it showed.** After `rm -rf old; ln -s new old` the node stayed in `old_log`, and its advice would have deleted the live log. Y80's fix
caused it.

**Cause.** The check for a hiding mount followed links.

**Fix.** It stops at a link, and the data directory itself never counts as left.

**Test.** `a_link_onto_another_disk_hides_no_directory`.

**Cost.** None.

**What its tester tried.** The first script, a link with no restart, and a link in place of the parent all serve. A link to another
directory does not (X541).

**Since 0.7.** The lists of left directories are gone, and so are the tests named above. [A parked member resumes only in its own directory](../one-home.md), which `crates/cli/tests/cluster/parking/copies.rs` tests.
