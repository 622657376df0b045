# A slow majority used up the other seats' grace

Status: fixed
Found by: `late_answers_do_not_hide_the_seats_that_the_config_lacks`, once, on a machine with four times as much work as cores.

**How it showed.** `recover halt` said that a seat had not answered, though it had halted.

**Cause.** The wait for the last seats was counted from the question, and not from the majority's answer. After a slow majority nothing was left of it, so a seat
that came a moment later counted as dark.

**Fix.** A halt and an install now wait as `status` and a plan do: as long again as the majority took, and then the grace.
Test: `a_seat_that_answers_just_after_a_slow_majority`.

**Of the same kind.** `manifest program` asked each seat once, so an election or a leader that was a second late made it exit 3. It now asks for 3 s before it
gives up. That is the likely cause of one failure of `a_name_with_data_is_not_new` under load. Test: `a_fix_is_signed_though`.
