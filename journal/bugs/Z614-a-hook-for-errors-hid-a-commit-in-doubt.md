# SQLAlchemy's hook for errors hid a commit that was in doubt

Status: fixed
Found by: the tester of the operator's fixes

**How it showed.** One stall failed a `COMMIT`, and then a `handle_error` hook that called the volume. The hook's error took the commit's place, and a retry paid twice. Release 0.7 has it too.

**Cause.** The fixes of X332 and Z565 wrapped a session's commit, the rollbacks and the closes. A connection's commit and a lone statement run this hook outside them all.

**Fix.** The one method through which SQLAlchemy passes every driver's error to its hooks is wrapped too. A rule that puts in doubt whatever is raised while an error in doubt is being handled was weighed. It would mark the caller's own read-back, and miss hooks after a commit that succeeded, so it could not replace the wrappers.

**Test.** `test_nor_does_a_hook_that_is_told_of_an_error_in_doubt`

**Cost.** That method is private to SQLAlchemy. The import fails if a release drops it.

**What its tester tried.** Its script passes, and a lone statement under AUTOCOMMIT with such a hook is in doubt too.
