# A store removed a running seed's drafts

Status: fixed
Found by: a tester of the operator's tools

**How it showed.** A count or a look during `volume seed` made it fail with "No such file or directory".

**Cause.** The drafts were in the volume's folder, where the store removes them whenever it finds a file that it does not know.

**Fix.** The seed copies into a hidden folder beside that one, and moves the files in at the end.

**Test.** `a_seed_puts_nothing_in_the_volumes_folder_until_it_has_copied_every_file`

**What its tester tried.** A seed that fails leaves its hidden folder for good, which kept a store's disk full (Z572).
