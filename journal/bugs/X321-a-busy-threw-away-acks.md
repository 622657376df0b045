# After one "busy", a program threw away the acks that were under way

Status: fixed

Found by: the tester of D05's fix, which caused it. It is in no release.

**How it showed.** Replies took 7 s, and one resend was answered "busy". The write's ack came in time and was ignored, so the call ended in doubt at its timeout.

**Cause.** When its serial jumped to the date, the program disowned all earlier serials, and not only those that it had skipped.

**Fix.** It keeps the skipped ranges until a later request is answered. They do not count towards the window of unanswered requests either.

**Cost.** None.

**Test.** `an_ack_that_is_under_way_still_counts_after_a_resend_has_been_dated`, in `crates/sdk/tests/volume/shedding.rs`. The tester's script, which needs the Python package, was not run again.
The simulator dates no request.
