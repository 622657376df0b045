# A node stays in `old_log` while a process is in the deleted directory

Status: fixed

Found by: the tester of the mends to left directories and hooks.

**How it showed.** A restart of the node ends it. Release 0.5 does not have it.

**Cause.** inotify reports the deletion only when the last reference goes.

**Fix.** The supervisor also watches the directory's files, whose deletion is reported at once. A directory that has lost them all has no log, wherever it is.

**Tests.** `a_deleted_directory_has_no_log_though_a_process_is_in_it` and the one after it, in `crates/supervisor/src/lender.rs`.

**Cost.** None.

**Rejected.** Watching only the checkpoints: the node may have deleted those itself, on a disk that then failed to sync. Watching the parent: it misses a directory that was renamed first.
