# A key with an order on each side of a lost number was locked out

Status: fixed

Found by: the third tester of the cells' fixes. It was the rest of X121.

**How it showed.** The main key could not revoke.

**Cause.** The taker was inferred from the range of numbers that each key had used.

**Fix.** It is read from the cell's list of orders.

**Test.** `a_key_with_orders_on_both_sides_of_a_lost_number_is_not_held_back`, in `crates/mesh/tests/cell/order_turns.rs`.

**Cost.** If over 256 orders have passed since, the list lacks that number, and the ranges still decide. Such a key then waits for the
offline one.

**What its tester tried.** Its script, which passes.
