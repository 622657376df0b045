# `volume seed` replaced a store's newer log with a backup's

Status: fixed
Found by: a tester of the operator's tools. Release 0.7 has it too.

**How it showed.** The stores restarted while the mesh was out of reach, and the operator seeded a backup on each home. Every seed exited 0, and every later boot was `stale`.

**Cause.** The guard asked the store whether it held the volume, so it was off whenever the store could not vouch for its copy. Each file was then renamed over the store's own, and a log keeps its name while it grows.

**Fix.** A seed only adds, and decides from the files. It gives a file that is absent, extends one that is a start of its own, and leaves one that has more. If two files differ in any other way, it changes nothing and names the file.

**Test.** `a_seed_takes_nothing_from_a_store_that_cannot_vouch_for_its_copy`

**Cost.** To replace a store's damaged file, the operator must first move it away. A repeated seed reads the files that the store already has, and no longer copies them.

**Rejected.** Comparing the last writes of the two logs would still let a damaged backup replace a sound segment.

**What its tester tried.** The script passes. Seeds repeated while the old program wrote, idled and was killed were all accepted, and the launch had the last write.
