# A stuck move barred its host's boots

Status: fixed

Found by: a tester of the core

**How it showed.** While 100 programs of one host waited for a stuck move, that host could boot nothing in the new cell.

**Cause.** Each waiting program asked ten times a second. Those requests need the log, and used up the machine's one
allowance. Hellos are refused first.

**Fix.** A launch that has been told that its volume is in a move is charged to another account than boots are. The SDK
backs off while it waits.

**Tests.** `neither_replays_nor_a_stuck_move_keep_a_machine_from_booting`, in `crates/node/src/client_io/tests.rs`, and
`crates/sdk/tests/volume/shedding.rs`.

**Cost.** A program notices the end of a move up to half as late again as the move took, and at most 2 s.
