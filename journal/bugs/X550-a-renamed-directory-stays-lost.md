# A node stayed `lost` though a link led to its renamed directory

Status: fixed
Found by: the tester of the core. Release 0.5 has it.

**How it showed.** After `mv data moved; ln -s moved data` on a majority, the cell acked nothing. A restart of those nodes then closed it.

**Cause.** The log checks its directory by name. The supervisor and the node's caretaker went only by inode, so the log never got the new name.

**Fix.** A new name is a move like any other, except that the node keeps its lock and no directory counts as left. A launch that waits to resume takes the new name too.

**Tests.** `nodes_go_on_in_their_directories_once_a_link_leads_to_the_new_names` and `so_does_a_launch_that_waits_to_resume`, in `crates/cli/tests/cluster/parking/data_paths.rs`.

**Cost.** One checkpoint. The supervisor looks four times a second, so it misses a directory that is renamed just as it is handed over, and is back before the next look. Another rename mends that.
