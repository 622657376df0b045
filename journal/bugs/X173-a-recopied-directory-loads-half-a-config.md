# After its mesh directory is removed and copied anew, an agent can load half a config

Status: fixed

Found by: the third tester of the cells' fixes. It is the rest of W44 and X125.

**How it showed.** The copy stalled for 13 s at a cell's end. The agent dropped the next cell, and a write failed.

**Cause.** The relay watches the new directory only from its next reading, and so misses that the file is open.

**Fix.** It was the third bug in guessing whether a writer is at work, so the question is now the other way round. A relay takes a config for whole only if it has seen it closed or renamed into place.
It follows any other config at once too, but keeps what a cut could have taken: the last cell's missing seats, and the cells that came after. It drops those once all their nodes have been down for some seconds.
An event that it misses now errs towards keeping a link.

**Tests.** `a_cell_is_added_and_taken_away_with_no_restart_and_a_broken_config_changes_nothing` and `only_what_a_cut_could_have_taken_is_kept`.

**Cost.** If the whole directory is replaced, a last seat or cell that it lacks on purpose stays linked until its nodes stop. A cell that is down while its config is cut short comes back only with the whole config.

**What failed.** Believing only a rename also covered a copy that is killed. But that looks just like a last cell that is deleted in place, which P117 promises to follow within a second.
So the killed copy stays open: `known_issue_a_copy_that_is_killed_has_not_finished`.

**Rejected, on paper.** Dialling a dropped cell again when a program asks for it: an agent sends a gateway nothing for a cell that it does not offer. Marks round an exported config: edits and plain copies have none.
