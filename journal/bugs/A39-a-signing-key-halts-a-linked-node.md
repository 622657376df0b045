# A signing key halted nodes that had links to a serving majority

Status: fixed

Found by: the simulator, in six seeds of a million, and the review of release 0.3

**How it showed.** A spare or a voter that had slept through some replacements obeyed `recover halt`, with links to every
voter. So did a node that had not joined. Its supervisor then left it stopped.

**Cause.** A node counted links to the members in its own old view, and took their successors for a restarted majority.
One with no state went by heartbeats from before its peers were admitted, and by the charter's number of voters.

**Fix.** The order starts a roll call, and the node judges by the answers (`node/majority_in_reach.rs`). A linked machine
is better informed if it has not answered, names a leader, or is ahead with other voters. Two of those refuse the halt,
since the votes may have moved anywhere. With one, any member on a voter's machine counts as that voter. So one host has no
veto, and spares that answer are no majority.

**Tests.** In `crates/mesh/tests/cell/halts.rs`, `a_node_with_an_old_view_obeys_no_signing_key_while_it_has_its_links` and
the two after it fail without the fix, and the next guards against refusing too much. Seeds move with any change, so the
fix was also applied alone to release 0.3, where 314721, 327603, 558775, 702815, 871387 and 925084 then pass.

**Cost.** A halt waits a round trip, and 0.5 s if a peer is silent. While two linked machines are silent the node refuses,
until those links close a second later.

**Not built.** Counting every member on a voter's machine as that voter. A cell that closes while a restarted node is still
a learner would then refuse the halt for ever.
