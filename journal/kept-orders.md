# Orders that a host keeps

A host sees every order, and can deliver it whenever it likes. No node has a clock that it trusts, so nothing can simply
expire. Reviewers found four ways in which that surprised an operator.

## A refusal that was not final

An order that arrived while the one before it had its volumes frozen got a signed refusal, but its number stayed free.
The operator read "refused", and the host delivered it a moment later.

| Option | Verdict |
|---|---|
| The refusal uses up the number. | It changes what an existing entry does, so it could begin only at level 3, and the state holds one last order, which is the running one. |
| Queue the order behind the running one. | New state, for a wait that the tool can do itself. |
| Sign nothing, and answer "ask again". | Chosen. It is the leader's decision alone, so it holds at every level. An order whose number has not come is treated alike. |

The tool ignores such a receipt from a node of 0.2. The simulator now has a second operator whose order races the first,
and checks that no refused order is carried out. It catches the old behaviour as a planted bug.

## An order that timed out

The tool said "may yet take effect", and forgot it. Withdrawing it automatically was the first idea, but a cell that gave
no receipt will give none for that either. So the mesh directory notes each order before it is sent. The note has no
signature, because the directory is copied to every host. A later command could ask again only for the last order's
receipt, so the cell remembers 256 outcomes, which also shows what a stolen key has ordered.

## The signing key's halt

A node counted any moment without a leader as a lost majority, and a permit makes such moments at will. Waiting for some
seconds without a leader would have put a host's clock into the decision. Demanding attested proof that a majority had
restarted would have left the survivors of dead machines to the roots, who would then meet twice. So the node asks
whether it has *links* to a majority, which no order can change. A node that has not joined has no links at first and
nothing to save, so it obeys only once it sees that a majority has restarted.

## The roots' halt

It named only the identity, and so held for years.

| Option | Verdict |
|---|---|
| The signing key countersigns a fresh challenge. | The file and that key together still halt the cell at any later time. |
| It names the cell's next order number. | A closed cell cannot sign for that number, and a host that lies about it chooses when the order holds. |
| It lists a challenge from each node, made from that launch's secret and the next order number. | Chosen. No host can foresee or misstate one. |

The price is that drafting needs the nodes, and that any order in between means drafting again.

That still left an order which was withheld, or sent to only a minority, valid for as long as a quiet cell gave no other.

| Option | Verdict |
|---|---|
| Any change of members voids it. | A host could restart its own node to void every order, and a spare that takes over from the first halted node would void it for the rest. |
| The challenge also holds the hour by the node's own clock, and is good for a day. | Chosen. We had ruled clocks out too quickly. A host that lies about the time keeps the order alive only for its own node, which it could kill anyway. |

Each launch obeys once, since it then exits. The simulator now withholds and replays such orders, has a thief ask for a halt between two leaders, and sends orders from a
mesh with the same roots. It catches each old rule as a planted bug.

The thief found a real case in seed 3904. A node with no seat and no state took two nodes like itself for a restarted majority, because it counted the seats of an old config, and so it obeyed
while three voters served. It now also counts the machines that it hears with state.
