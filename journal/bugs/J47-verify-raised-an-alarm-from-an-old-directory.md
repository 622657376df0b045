# `volume verify` exited 5 for a true disk, from a directory that lacked the volume's birthplace

Status: fixed

Found by: a tester of the operator's tools

**How it showed.** The volume was created in a second cell. From a directory older than that cell, `volume verify` said that the disk
belonged to another mesh, and `volume inspect` said "unknown".

**Cause.** A name that the register lacked was taken to be born in the config's only cell, so the tools asked about another id.

**Fix.** "Unknown" is believed only if that cell knows of no cell that the directory lacks. For a name that the register lacks, the mesh must
also never have had another cell. Otherwise both commands exit 2.

**Test.** `a_true_disk_raises_no_alarm_in_a_directory_that_lacks_its_birthplace`, in `recovery/copies/births.rs`.

**Cost.** One more request for a volume that has no record. Once a cell has been given up, an unregistered name is an error, as it is with several cells.
