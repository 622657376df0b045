# `volume inspect` called a live volume unknown, given its id

Status: fixed

Found by: a tester of the operator tools

**How it showed.** For a volume that was signed from another copy of the directory, `volume inspect ID` printed `unknown`.

**Cause.** An id that the register lacked was taken for a name.

**Fix.** Every cell is asked about the id first.

**Test.** `a_volume_that_the_register_lacks_is_inspected_by_its_id`.

**Cost.** None.

**Seen to fail.** With no cell asked about the id.
