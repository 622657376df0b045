# `recover halt` exited 0, and a parked majority then served

Status: fixed
Found by: the tester of recovery

**How it showed.** Three of five voters parked, and were started again while their keepers were paused. `status` said `CLOSED`. `recover halt` halted the other two and exited 0.
The keepers went on, and the cell acked a write.

**Cause.** A node whose keeper had not answered said just what one with no baton says.

**Fix.** A node says whether its keeper is silent, and the tools ask that before they ask what is parked. Such a seat may resume, and so may one that gives no answer in time.
While those could make a majority, `status` says `NO PROOF`, and `recover` and `recover halt` exit 3 before halting anyone. With `--cannot-resume` the halt goes ahead, and
still exits 3. A node of release 0.5 cannot say, so a halt never takes it to have nothing parked.

A recovery could fork such a cell too, since a recovery node only warned of a silent keeper. It now does not start. [X45](X45-a-recovery-node-missed-its-keeper.md) has the rest.

**Tests.** The first three in `crates/cli/tests/cluster/parking/recoveries.rs`.

**A wrong guess.** We expected a node with no state to refuse every halt. One that knows of the lost majority obeys it, so "halted" is no proof either while its keeper is silent.

**Left as it is.** With no node listening, the tools cannot tell a parked voter from a dead one. Refusing to halt the survivors then would stop every ordinary recovery.
The halt exits 3, and the question before it names parked voters.

**Cost.** One more question to each node, and up to 5 s for a silent keeper.

**What its tester tried.** Paused supervisors of the keepers, and parked seats whose disks were away, which both held. Nodes on another directory than their keepers' did not (X97).
