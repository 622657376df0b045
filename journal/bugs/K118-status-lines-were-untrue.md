# The journal's `Status` lines disagreed with the known issues

Status: fixed

Found by: the audit of release 0.5

**Fix.** The files of L26, L71 and V40 give their true states, and the README says which open bugs have no test.
