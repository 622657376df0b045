# The manual said to correct rows that cannot be changed

Status: fixed

Found by: the third tester of SQL's fixes

**How it showed.** Beside an index whose function keeps failing, both `UPDATE` and `DELETE` fail.

**Cause.** One sentence served two cases.

**Fix.** It says to drop such an index.

**Test.** None, since only the manual changed.

**Cost.** None.
