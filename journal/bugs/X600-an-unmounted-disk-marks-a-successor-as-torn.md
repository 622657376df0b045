# An unmounted disk marks a sound successor as torn

Status: fixed

Found by: the tester of the last fixes to `recover`. The fix of X472 caused it.

**How it showed.** After `--go-on-from`, `recover` ran once while the disk with a write's only copy was not mounted. With the disk back,
`--abandon` and `--accept-damage` exited 0. The true volume then got `mesh_behind`, and an old copy booted.

**Cause.** Any seat that offers no log is noted as unreadable, even if its directory is empty.

**Fix.** The notes are deleted, and those of release 0.6 are ignored. While enough seats show a successor's files, no flag accepts a plan that may hold less.
If the files are torn, the operator moves them out of the data directory. See [the disk that a recovery node has now](../present-disks.md).

**Test.** `damage_is_accepted_in_place_of_a_successor_only_once_its_files_are_removed`, in `crates/cli/tests/cluster/recovery/unconfirmed.rs`.

**Cost.** One manual step, if a successor's files are torn.
