# A note of release 0.6 gave away a name that another directory had finished

Status: fixed
Found by: a second reading of the rules for new names, with a script on real processes

**How it showed.** Release 0.6's `--new` was cut off, and finished in another directory as its manual allows. In the first directory, the new tools' `--new` then exited 0 for one of those names. So did a copy of a directory with such a note.

**Cause.** The new tools went on with the note's ticket, which release 0.6 worked out from the list in every directory.

**Fix.** Such a note lets a registered name be sent to its cell, but with a new ticket. See [who owns a new name](../request-ids.md#what-the-notes-still-gave-away).

**Tests.** `a_note_of_0_6_gives_away_no_name_that_another_directory_has_finished`.
