# A missing mesh directory stopped the acks

Status: fixed, and never released
Found by: a second reader of [one home for each member](../one-home.md)

**How it showed.** With the manual's `data_dir = "../data"`, each machine's mesh directory was moved away. The cell acked nothing until they were back. Under 0.6 that only kept nodes from restarting.

**Cause.** The data path was `mesh/../data`, which then led nowhere.

**Fix.** The watch leaves out a missing directory that the path would only enter and leave. It leaves out no link, since that may come to lead anywhere. Resolving the path once at the start would miss such a link, and would change the keeper's address, which comes from the path's spelling.

**Test.** `a_node_needs_no_directory_that_its_path_only_enters_and_leaves`, in `crates/cli/tests/cluster/parking/data_paths.rs`.
