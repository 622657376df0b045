# `safe-to-stop` counted stores that could not serve

Status: fixed
Found by: testers of the stores and of the operator's tools, and a review

**How it showed.** The command called a stop safe beside a full or read-only store, beside one that the owner could not reach, and after a recovery with a spare down.
Writes or boots then stopped.

**Cause.** It asked only who held the head.

**Fix.** A store that could not give the next receipt now says so. Of the others, the command counts only those with the owner's link, if any has one. Until a recovered
volume has been claimed, it needs every store of two other zones, as the boot does.

**Test.** `a_stop_is_not_safe_while_the_owner_cannot_reach_one_of_the_other_zones` and `after_a_recovery_a_stop_must_leave_every_store_of_two_zones`

**Cost.** An owner that skips a zone blocks the stops of the zones that it uses, until it is moved.

**What its tester tried.** In 39 stops, kills, pauses and wipes that `safe-to-stop` allowed under load, beside a revoked host and in one run with three stores of 0.7, no write or boot failed.
