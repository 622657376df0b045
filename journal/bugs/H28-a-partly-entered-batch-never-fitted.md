# A batch of new names that was partly entered failed on every repeat

Status: fixed

Found by: a tester of the fixes to the operator's tools

**How it showed.** Ten names filled one cell and failed at the other. With that one's limit raised so that all fitted, each repeat still
failed at the full cell. No release had this.

**Cause.** H25 charged room for names that were entered already, so the rest seemed to fit nowhere.

**Fix.** A name that has a record stays in that cell, and takes no room. The search of A16 still decides whether it is new.

**Test.** `a_batch_that_was_partly_entered_fits_once_there_is_room_for_the_rest`, in `recovery/copies/births.rs`.

**Cost.** `--new` without `--cell` looks the names up once more in each cell.
