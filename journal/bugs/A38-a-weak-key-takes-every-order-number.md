# A limited key took every order number, and voided the roots' halt order

Status: fixed (from level 6)

Found by: the review of release 0.3, by reading

**How it showed.** A limited key gave 2,224 orders in 30 s, and `order signer-floor` from 200 ms away lost every race for
the number. So did an order that the first seat's host held while it used the number. And one routine order of a limited
key made the roots' halt order "expired".

**Cause.** All keys share one sequence, and the first to arrive had the number. A halt challenge hashed the next number.

**Fix.** A key whose order has lost its number is owed the next (`member/order_turns.rs`). The leader holds back weaker
keys until that key's order lands or it has been quiet for 10 s, and keys of equal strength go in turn. An order earns a
turn once, and none if its key has since used a number or is retired, so replays gain nothing. Every member keeps this in
memory from the entries that it applies, so it needs no level. The tool also turns to another seat after a lost number.

A halt challenge now hashes a count of unlimited keys' orders, which a snapshot also changes.

**Tests.** `crates/mesh/tests/cell/order_turns.rs`, and in `halts.rs`
`the_roots_order_outlasts_a_limited_keys_orders_and_any_replay` and the two tests of withdrawals after it.

**Cost.** A key that loses a number and never tries again delays its equals and weaker keys by 10 s. `order withdraw`
cancels a halt order only with an unlimited key.

**Without a clock.** A leader with a fast clock forgot turns early, and a key that signs offline had only 10 s. So from level 6 the cell's
state notes an unlimited key's losses (`state/owed_numbers.rs`). After two in a row, the keys that took those numbers wait until it or a stronger key has
used one. If the operator gives up just then, those keys stay refused until the next such order, and their error says so. Ending turns by
a majority's clocks was rejected, since it does nothing for an offline key. The first version held back every weaker key after one lost floor (X80, X81).

An unlimited key can still void a halt order, since that is how one is withdrawn.

**What failed.** Counting only the orders that used a number. A limited key could give `withdraw` first, and the operator's
identical order then got a good receipt and left the halt order alive. Floors that ignore the number were not built: a
host could deliver a withdrawn revocation later.

**What its tester tried.** Offline keys against limited and older ones, on real processes. That found X80 and X81. A fast clock is only in
`a_leader_with_a_fast_clock_lets_no_weaker_key_take_every_number`.
