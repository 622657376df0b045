# A killed `--new` left its manifest, and its name passed for new

Status: fixed; a limit if the second command has the same `--out`
Found by: a second reading of the rules for new names, with a script on real processes

**How it showed.** A `--new` with no `--request` was killed just after it wrote its manifest. A second tenant's `--new` in that mesh directory exited 0, and both manifests were for one volume.

**Cause.** The note that admits a retry ended only after the last manifest, and served any command. The model counted only commands that had exited 0 as holders.

**Fix.** Before its first manifest, a command notes its `--out`, and the note then serves no other. A command with no note of its own ends the others' notes at that point. See [who owns a new name](../request-ids.md#what-the-notes-still-gave-away).

**Tests.** `a_command_that_may_have_left_a_manifest_is_finished_only_in_that_place`, and the planted bug `NoteServesAnyPlace` in the model.
