# One gateway's message blinded an agent

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** A gateway named 256 cells to a starting agent, and went away. The agent never learned the real cell.

**Cause.** One table of 256 cells served all links, and nothing ever left it.

**Fix.** Each link has its own share. When that is full, a new cell replaces one that the link has not named since it
was dialled, at most once a second. A cell that is merely down is not forgotten, or its programs would be shown another.

**Test.** `a_gateway_that_invents_cells_keeps_out_neither_anothers_nor_its_successors`, in
`crates/host/tests/relay/hints.rs`. The first case boots.

**Cost.** Each hostile gateway can make an agent keep 256 cells.
