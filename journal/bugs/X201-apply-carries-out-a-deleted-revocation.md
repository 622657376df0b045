# `recover apply` carries out a signed plan's withdrawn revocation once its file is deleted

Status: open

Found by: the third tester of the recovery's fixes. It is the rest of X145.

**How it showed.** The command refused the plan, and said to delete the file. It then sent the plan, and the machine was revoked. Plain
`recover` drafts anew.

**Cause.** Only `redraft` compares the plan's floors with those that the directory still owes.

**Left to try.** Do that in `saved_plan::check` too. It has no test yet.
