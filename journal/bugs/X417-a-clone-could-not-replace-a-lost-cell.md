# With a mesh directory from git, a lost lone cell could not be replaced

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** `cell propose` waited for the dead cell's floors for ever.

**Cause.** Only an empty folder said that the cell was known to have none, and git keeps no such folder.

**Fix.** `copied-floors.json` says so too, and is now always written. For a clone that only 0.5 has used, the error says which folder to make.

**Test.** `nothing_rests_on_an_empty_folder_which_version_control_would_drop`.

**Cost.** None.

**What the tester of the latest fix tried, before any later mending.** Its script passes, and the changes were read. No variation was run.
