# A killed `--new` left its manifest, and its name passed for new

Status: fixed
Found by: a second reading of the rules for new names, with a script on real processes

**How it showed.** A `--new` with no `--request` was killed just after it wrote its manifest. A second tenant's `--new` in that mesh directory exited 0, and both manifests were for one volume.

**Cause.** The note that admits a retry ended only after the last manifest, and served any command. The model counted only commands that had exited 0 as holders.

**The first fix** had the note serve only a command with the same `--out`. A second tenant with that `--out` still passed for the retry.

**Fix.** The notes are gone. A command with no `--request` [draws an id and prints it](../request-ids.md#release-08-every-cell-owns-its-names), and only a command with that id is its retry.

**Cost.** A script that repeats a failed `--new` with no id gets exit 2 if the first try had won its names.

**Tests.** `a_command_that_was_cut_off_is_finished_only_with_the_id_that_it_printed`, `a_command_that_has_left_a_manifest_shares_its_name_with_no_other`, and the planted bug `DrawnIdsAreShared` in the model.

**What the tester of its fix in 0.8 tried.** Tried only with explicit ids: after a failed or killed command its own id finished it at level 8, and after a failed one another id was refused. A drawn id was only read.
