# A merged note of an unfinished `--new` failed later ones

Status: fixed, and its mechanism and test have since given way to [request ids](../request-ids.md)
Found by: the second tester of `--new` and of pending floors

**How it showed.** A list that had the name was refused, even after another merge. It came with X451's fix.

**Cause.** The note got a new ticket, and no merge ended it.

**Fix.** It keeps its ticket, and a merge ends the notes of names that the copy has finished.

**Test.** `a_merge_ends_what_the_other_directory_has_finished`.

**Cost.** Once the name has booted, that second merge is needed, as the error says.
