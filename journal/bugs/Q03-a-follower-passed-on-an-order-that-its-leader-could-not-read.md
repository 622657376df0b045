# A follower passed on an order that its leader could not read

Status: fixed, and never released

Found by: a reader of the code, and then shown on real processes

**How it showed.** A cell was halfway through its upgrade, and a node of 0.4 led it. An order of level 5 was sent again and again to a follower of 0.5. The leader lost both its links to that
follower. Any host could keep such an order from a cell of the mesh that was upgraded already, and so cut an old leader off from every new node. No answer was wrong.

**Cause.** A follower passes on any order that is well signed, and that message counted as readable at every level. A node closes a link over a message that it cannot decode.

**Fix.** The message has the level of the order in it, also inside a batch of moved volumes. A follower passes on nothing above its cell's level, and says that it is not the leader.

**Test.** `an_order_of_level_5_breaks_no_link_to_a_leader_of_0_4`, in `crates/cli/tests/cluster/upgrade/rolling.rs`.
