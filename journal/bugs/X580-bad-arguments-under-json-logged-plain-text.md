# With `--json`, bad arguments put plain text on standard error

Status: fixed

Found by: a tester of the promises that had not been tried. Release 0.5 has it.

**How it showed.** `tallyguard --json status --timeout soon` printed its JSON result, and logged lines that were not JSON.

**Cause.** The argument parser printed its own message.

**Fix.** Under `--json` that message is logged as one line of JSON, by `tallyguard-platform` too.

**Test.** `under_json_bad_arguments_are_logged_as_json`, in `crates/cli/tests/cluster/signing.rs`.

**Cost.** None.
