# Once a cell was given up, no volume that was created in it could be signed

Status: fixed

Found by: a tester of the operator tools

**How it showed.** The runbook's new words on giving up a cell removed it from the config and from `cells`. Volumes that had
left it served on, but `manifest program` and `volume verify` exited 2 for them.

**Cause.** A manifest names the rules of the volume's birthplace, and those were looked for only among the config's cells.

**Fix.** They are looked for in every directory under `cells`, and the runbook keeps `rules.json`. The check of
[new names](A16-an-old-directory-makes-a-second-volume.md) covers those birthplaces too.

**Test.** `a_volume_outlives_the_cell_that_it_was_created_in`.

**Cost.** None.

**Seen to fail.** With the rules looked for only among the config's cells.
