# Nothing warned of a data path that led nowhere

Status: fixed
Found by: the tester of the core. Release 0.5 has it.

**How it showed.** The data directory's link was pointed at a missing directory. The node went on acking on its old disk, said that it could restart, and could not.

**Cause.** The check of the next launch left out the data directory.

**Fix.** It fails if the path does not open, unless a launch would make the directory. The node also [acks nothing meanwhile](../one-home.md).

**Test.** `a_data_path_that_leads_nowhere_is_an_obstacle_to_a_restart`, in `crates/cli/tests/cluster/parking/data_paths.rs`.

**Cost.** The obstacle's code is `mesh_directory`, since nodes and tools of 0.5 could not read a new one. Its words name both causes, and the supervisor's log says which it is.
