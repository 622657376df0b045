# A full `limiter` locked an account for ever on its right PIN

Status: fixed

Found by: a tester of large volumes

**How it showed.** Enrolments had filled the disk. A user mistyped twice, and then gave the right PIN as the last of three attempts. The answer was
`unavailable` and in doubt, with no secret. On a larger disk the right PIN then got `locked`.

**Cause.** The last attempt took two writes, a charge and then a refill. The charge dropped the earlier guess from the record, so the volume took it as a deletion. The refill
kept its size, and a full volume that has spilled refuses such a write. [A29](A29-limiter-spent-attempts.md) had padded the record, which helps only a volume that never spills.
A crash or an outage between the two writes had the same result.

**Fix.** Every guess is stored with its charge, the last one too, and no verdict is followed by a write. Whichever launch reads the record comes to the same verdict. The charge that
takes the last attempt starts the lockout's timer, which counts only if the guess proves wrong. The second write and the padding are gone.

**Tests.** `a_right_guess_on_the_last_attempt_is_saved_by_its_charge_alone` and `a_full_volume_spends_no_attempt_and_still_ends_a_lockout_in_time`, in
`crates/program/samples/src/limiter/tests.rs`.

**Cost.** A charge always adds 33 bytes, so a full volume refuses a guess, which spends nothing. One that had spilled did so already. The record's format is the same.

**Rejected.** To admit any short write that adds nothing would let ordinary traffic spend the room for deletions.

**What its tester tried.** The first script passes, and 23,511 requests across about 240 kills matched a model, with no lockout ending early. A right last guess leaves a timer that ends a later lockout at once, if a launch without `--lockout` came between (Z605).
