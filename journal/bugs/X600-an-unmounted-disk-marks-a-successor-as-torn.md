# An unmounted disk marks a sound successor as torn

Status: open

Found by: the tester of the last fixes to `recover`. The fix of X472 caused it, and that fix has not been undone.

**How it showed.** After `--go-on-from`, `recover` ran once while the disk with a write's only copy was not mounted. With the disk back,
`--abandon` and `--accept-damage` exited 0. The true volume then got `mesh_behind`, and an old copy booted.

**Cause.** Any seat that offers no log is noted as unreadable, even if its directory is empty.

**Fix.** None was tried. To try: note a seat only if it has files of that successor.

**Test.** None in the project.
