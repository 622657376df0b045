# A link from a left path to another directory keeps a node in `old_log`

Status: fixed

Found by: the tester of the last three fixes.

**How it showed.** The cell stayed down through restarts. This is the rest of X520.

**Cause.** A linked path leaves the list only if it leads to the data directory itself.

**Fix.** At a launch, a link at a left path counts only if it leads to a log, which is then deleted there. A plain file at that path counts as no directory.

**Tests.** `a_link_in_place_of_the_deleted_directory_holds_up_no_launch`, in `crates/cli/tests/cluster/parking/disks.rs`, and `what_has_taken_a_left_path_counts_only_if_it_has_a_log`, in `crates/supervisor/src/left_dirs.rs`.

**Cost.** None. A link to a directory that cannot be read still counts, since the log may be there.
