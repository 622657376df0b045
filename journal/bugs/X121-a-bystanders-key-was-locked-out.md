# A key that had taken no number from another was locked out after one order

Status: fixed

Found by: the second tester of the cells' fixes. The fix of A38 caused it.

**How it showed.** An offline key had lost twice to a limited one. The main key gave one order, and could then revoke nothing.

**Cause.** Every key that used a number after the first loss counted as a taker.

**Fix.** A key becomes one only at a lost try, if it used that number, or numbers on both sides of it since the try before.

**Test.** `an_offline_key_that_loses_twice_holds_back_only_the_taker_until_it_gives_an_order`, in `crates/mesh/tests/cell/order_turns.rs`.

**Cost.** None.

**What its tester tried.** Its script, and orders on both sides of the number, which found X172.
