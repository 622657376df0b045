# An agent loaded a config that was half copied

Status: fixed
Found by: the tester of the public interface

**How it showed.** A copy over the config stalled at the end of the first cell. The agent dropped the second, and its programs' writes failed.

**Cause.** A file that read the same twice, half a second apart, was taken for whole.

**Fix.** The relay learns from inotify whether a writer still has the file open.

**Test.** `a_cell_is_added_and_taken_away_with_no_restart_and_a_broken_config_changes_nothing`, in `crates/cli/tests/cluster/relays/reload.rs`.

**Cost.** One inotify instance for each relay.

**Rejected, on paper.** Keeping a cell for as long as it answers: one that was removed on purpose must go. A mark at the file's end: no existing config has one.

**Limit.** A copy that is killed just at the end of a cell or seat leaves a valid, shorter config, and that is loaded. So is one that stalls there on a network file system.

**What the tester of the last fix tried.** A stalled copy drops no cell, unless the agent's directory has been replaced since it started (X125). That has since been fixed.

**No fix can reach that limit.** A copy that is killed there, and an edit in place that deletes the last cell, make the same system calls and leave the same bytes. P117 promises to follow the second.
The test is `known_issue_a_copy_that_is_killed_at_a_cells_end_drops_no_cell`.
