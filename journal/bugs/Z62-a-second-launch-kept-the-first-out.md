# A second launch kept the first out of their directory

Status: fixed
Found by: a second reader of [one home for each member](../one-home.md)

**How it showed.** The data path led to a new directory and back, and only the first launch had followed it. That launch could not come back for as long as the second ran. The test pauses the second. Without a pause, a second launch that finds the new directory unlocked waits a second before it tries again.

**Cause.** The first launch takes a directory's lock only if nobody has it, and the second still had its share. A cell that needs both voters of that seat would never drop the second.

**Fix.** The first launch keeps its share of a directory that it has left, for as long as another process has one.

**Test.** `a_node_comes_back_to_a_directory_that_its_second_launch_never_left`, in `crates/cli/tests/cluster/parking/data_paths.rs`.
