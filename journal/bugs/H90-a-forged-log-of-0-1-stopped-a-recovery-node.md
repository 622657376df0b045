# A forged log of release 0.1 stopped a recovery node

Status: fixed

Found by: coverage-guided fuzzing of `log_records_v1`

**How it showed.** The replay panicked on a checkpoint with a voter that was no member. It takes a machine's sealing key, so
only a recovery node that is given a leaked machine's log could be stopped. Nothing was lost. Release 0.3 has it too.

**Cause.** Logs of format 1 went round the checks that later formats get.

**Fix.** They get the same checks of their counts and memberships, outside the frozen rules of 0.1. Such a log is refused as unsound.

**Test.** `a_log_of_format_1_whose_voter_is_no_member_is_refused` in `lab/decoders/tests/hostile_bytes.rs`.

**Cost.** None.
