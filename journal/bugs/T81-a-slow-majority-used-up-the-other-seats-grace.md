# A slow majority used up the other seats' grace

Status: fixed
Found by: `late_answers_do_not_hide_the_seats_that_the_config_lacks`, once, on a machine with four times as much work as cores.

**How it showed.** `recover halt` said that a seat had not answered, though it had halted.

**Cause.** The wait for the last seats was counted from the question, and not from the majority's answer. After a slow majority nothing was left of it, so a seat
that came a moment later counted as dark.

**Fix.** A halt and an install now wait as `status` and a plan do: as long again as the majority took, and then the grace.
Test: `a_seat_that_answers_just_after_a_slow_majority`.
