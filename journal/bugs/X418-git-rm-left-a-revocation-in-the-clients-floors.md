# After `git rm`, a mistaken revocation stayed in the clients' floors

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** `proof check` went on refusing a machine that the cell served.

**Cause.** As X417: git removed the folder with its last file, and the cell then passed for one whose floors are unknown.

**Fix.** That of X417.

**Test.** `nothing_rests_on_an_empty_folder_which_version_control_would_drop`.

**Cost.** None.

**What the tester of the latest fix tried, before any later mending.** Its script passes, and the changes were read. No variation was run.
