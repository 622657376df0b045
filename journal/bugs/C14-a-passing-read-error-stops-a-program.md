# One passing read error stopped a program for good

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** One ENFILE on the config, or one EIO on the manifest, made `run` exit 2, which the unit never restarts.

**Cause.** Every failure to read a document counted as bad input.

**Fix.** One function, `error::unreadable`, sorts them. Only a path or content that is at fault gives exit 2, and any other
error gives 1. Its first list lacked a loop of links, which an existing test caught.

**Tests.** `a_read_error_that_may_pass_gives_an_exit_code_that_is_restarted`, and
`a_read_that_fails_says_nothing_of_the_file`.

**Cost.** A program whose disk keeps failing is restarted again and again.

**Seen to fail.** Both tests, with every failed read counted as bad input.
