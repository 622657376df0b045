# A leader's host kept every order out by resetting links

Status: fixed

Found by: a tester, by reading; a developer then showed it with real processes

**How it showed.** The host closed its client port. At each large message from a follower it stopped reading, and reset the link
0.8 s later. An order failed for 30 s, over 36 resets, 3 times of 3. A host that reset at once was replaced.

**Cause.** A voter doubted the leader only while its link was bad. The tool asks one seat after the other, so the doubts never
overlapped.

**Fix.** A follower whose link to one leader fails twice in 30 s, each time under an operator's request, doubts it for 15 s. It still
takes a majority's doubts to replace it. A link that is only as slow as the others does not count.

**Test.** `a_leader_whose_host_resets_each_link_that_carries_an_order_is_replaced`, in `crates/mesh/tests/cell/crowded_orders.rs`.

**Cost.** Links that keep breaking under an operator's commands can cause an election. No message changed.
