# A cursor showed a write that was never acked

Status: fixed
Found by: a tester of the clients, and a reviewer who found a second route

**How it showed.** A query's first MiB of rows did not touch the sealed database, and its later ones did, through `fts5vocab` in `temp`. They showed another connection's commit that was never acked. So it was when another call ran the query to its end.

**Cause.** Only the first batch passed the gate, and SQLite took the snapshot in a later one. The two routes each worked out whether they needed the gate.

**Fix.** `Hold` records whether the call has taken a snapshot or written. Both routes hand rows over in `hand_over`, through `Connection::confirmed`, which passes the gate if so.

**Test.** `rows_from_a_snapshot_that_is_taken_after_the_first_batch_are_confirmed_too`

**Cost.** One round of the mesh, only for a cursor that takes its snapshot late.

**What its tester tried.** Its script passes. Reading found no other way out for a paused query's rows.
