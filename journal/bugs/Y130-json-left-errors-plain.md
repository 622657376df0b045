# With `--json`, errors and warnings on standard error were plain text

Status: fixed

Found by: the third tester of the operator's tools, in passing. It is in release 0.5.

**How it showed.** A reader of that stream could not parse them (P185).

**Cause.** Only the log's events followed the flag.

**Fix.** Every message for the user goes through one function, which follows it too.

**Test.** `under_json_the_questions_and_errors_on_standard_error_are_json_too`.

**Cost.** None. A prompt at a terminal, the help for bad arguments, and what a hook or a program prints stay plain.

**What its tester tried.** Thirteen commands were run with `--json`, and only the help for bad arguments was plain.
