# A retried `--new` took another directory's used volume for its own

Status: fixed
Found by: the second tester of `--new` and of pending floors

**How it showed.** The two shared their `--out`. It came with X450's fix.

**Cause.** Any manifest there passed for this directory's own.

**Fix.** That guess is undone, so a retry again refuses every name that has booted.

**Test.** `a_name_that_was_used_after_a_command_was_cut_off_is_not_new_to_its_retry`.

**Cost.** If a killed command's own manifest has booted, its retry must leave out `--new`.
