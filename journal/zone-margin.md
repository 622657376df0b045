# The margin after a zone's loss

Five voters in three zones survive a dark zone with nothing to spare, and one later crash then needs the root keys. The manual recommended
just that layout, and no tool said so.

One function, in `crates/protocol/src/zone_margin.rs`, now serves `status`, `config check` and the nodes' gauge. It counts the seats that
could vote after each zone's loss, with at most a minority in any zone. It needs only the view that nodes already give, so no format changed.

- A spare counts only if the voters that are left are a majority, since they must vote it in.
- `status` takes the least of the leader's view and what a majority's views grant, and counts only seats that answered it. One host cannot raise the figure.
- `config check` asks no node, so it takes the number of voters from the cell's definition, and says which it took.
- With three voters in three zones, no spare in those zones helps, as a zone may hold only one vote. The advice is then a new zone.

A test freezes a zone of a cell of five voters and a spare, waits for the spare's vote, and kills another voter. No call fails.

The manual's rehearsal and runbooks have five voters and a spare. Five tests run them as written: the set-up, a zone's loss and a later one, an
upgrade, growth to seven voters, and the recovery's checklist. The other tests that start from the set-up page shrink it to three seats by four
replacements of text, since twice the processes in each would slow CI and show nothing more.
