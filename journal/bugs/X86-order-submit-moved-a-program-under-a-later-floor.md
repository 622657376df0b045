# `order submit` moved a program under a floor that rose during its question

Status: fixed
Found by: the tester of the fixes for several cells

**How it showed.** A program that the question had not named stopped with `version_too_low`.

**Cause.** The fix of W18 missed this command.

**Fix.** It works out the harm again after the answer, and stops if that has changed.

**Test.** `a_submitted_move_stops_at_a_floor_that_rose_during_its_question`, in `crates/cli/tests/cluster/placement/late_changes.rs`.

**Cost.** One more inspection of each volume, after a question.

**What the tester of the last fix tried.** The first scripts pass, and reading the changes showed no other way.
