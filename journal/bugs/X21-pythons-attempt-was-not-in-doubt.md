# Python's `Lockout.attempt` spent an attempt, and failed not in doubt

Status: fixed

Found by: the tester of the clients, on release 0.5

**How it showed.** `is_right` read the PIN from the volume during an outage. Three right guesses locked the account.

**Cause.** Only a failure of the refill was put in doubt.

**Fix.** Every failure of the volume after the charge is, through SQL too.

**Test.** `test_a_failure_of_the_volume_while_a_guess_is_judged_is_in_doubt`, in `bindings/tests/test_services.py`.

**Cost.** None.

**What its tester tried.** The first script, and a reading of the change and of Rust's `attempt`.
