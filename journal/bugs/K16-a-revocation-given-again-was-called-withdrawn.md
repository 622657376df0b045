# A revocation that was given again was still called withdrawn

Status: fixed
Found by: a tester of the fixes

**How it showed.** A withdrawn revocation was submitted in an outage, and then given again with `order revoke-machine`. `recover plan` stopped, and called it withdrawn.

**Cause.** The new order found the floor's file there, and left K08's note that the file rested on the old order alone.

**Fix.** An order that stays pending deletes the note. That comes after the attempt, so that one which is refused does not bring the withdrawn one back.

**Test.** `giving_the_revocation_again_in_the_outage_tells_it_to` in `crates/cli/tests/cluster/recovery/spent_orders.rs`.

**Cost.** None. If the command is killed, the note stays, and the plan asks as before.

**Since then.** [N04](N04-status-hid-a-pending-revocation.md) deleted the notes and the question.
