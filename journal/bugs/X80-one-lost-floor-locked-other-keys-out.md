# One offline floor that lost its number locked every weaker key out

Status: fixed

Found by: the tester of the cells' fixes. The fix of A38 caused it.

**How it showed.** An online key could no longer revoke a machine.

**Cause.** One loss was taken for starvation, and every weaker key for its cause.

**Fix.** A key is owed a number only if it read the next one afresh and lost that too. Only the keys that took numbers in between must wait.

**Test.** `an_offline_key_that_loses_twice_holds_back_only_the_taker_until_it_gives_an_order`, in `crates/mesh/tests/cell/order_turns.rs`.

**Cost.** Against a thief, an offline key signs three times and not twice.

**What its tester tried.** Its script, and a third key, which found X121.
