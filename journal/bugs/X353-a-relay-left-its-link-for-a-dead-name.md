# A relay left its link for a name that no longer resolved

Status: fixed
Found by: the second tester of the fixes to cells

**How it showed.** As in X293, with no restart.

**Cause.** The process's own old address made the name ready.

**Fix.** It is ready only if its last lookup succeeded. That lookup must have ended within the last 2 s, or one that hangs would leave it ready.

**Test.** `a_name_whose_last_lookup_failed_is_not_ready_to_replace_a_link` and `nor_is_one_whose_lookup_hangs`.

**What its tester tried.** The first script, which passes.

**What the tester of the latest fix tried, before any later mending.** Its script passes, and the changes were read.
