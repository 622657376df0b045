# A right last guess left a timer that ended a later lockout

Status: fixed

Found by: a tester of the fix of [Z418](Z418-a-full-limiter-locked-an-account-on-its-right-pin.md), which caused it

**How it showed.** Under `--lockout`, the right PIN was the last attempt. A launch without that flag then locked the account. With the flag again, the account was open at once.

**Cause.** The last charge starts the timer before the verdict, and a launch with no lockout cleared no timer.

**Fix.** Such a launch deletes the timer in the charge that takes the last attempt.

**Test.** `nor_does_it_for_a_lock_by_a_launch_with_no_lockout`, in `crates/program/samples/src/limiter/tests.rs`.

**Cost.** One more lookup for that charge.

**What its tester tried.** The first script passes, and the guess is answered `locked`. I read the change and ran no other route.

**What its tester tried.** Its script passes. I read the change, and tried no other route.
