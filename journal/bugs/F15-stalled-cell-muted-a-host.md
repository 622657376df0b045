# A stalled cell muted a host's way to the others

Status: fixed

Found by: a tester of the core

**How it showed.** Two of a cell's three disks failed. On a host with 250 of its programs, writes to another, healthy
cell took seconds and then timed out.

**Cause.** The agent passed on all the stalled programs' resends. A gateway lets 500 envelopes a second go unanswered on
a link, whatever their cell, and then reads it at a trickle.

**Fix.** The agent's window for each cell also counts requests less replies, and allows 512 and then 200 a second. That
holds when the cell says "busy", and when it answers reads but no writes.

**Test.** `an_agent_sends_a_stalled_or_busy_cell_too_little_to_be_muted`, in `crates/host/tests/relay/overload.rs`.

**Cost.** An agent that has been idle sends a gateway 512 requests of a burst at once, and the rest as replies come.
Three cells that each answer only some requests, of thousands of programs on one host, could still reach the limit.

**With over a thousand programs.** Each had a pass ([G22](G22-stuck-move-stopped-a-hosts-writes.md)), so the agent sent 2,000 requests where a gateway allows 1,024 in vain.
Now first passes have a count of their own, and once the 512 are used, only 384 of them may go unanswered. That alone still sent 1,145: replies raised the agent's limit at any rate,
and the gateway's only beyond 500 a second. The agent now goes by the gateway's rule. The test is `an_agent_of_very_many_programs_sends_a_stalled_cell_too_little_to_be_muted`.

If thousands of one host's programs are told "busy" at once, the others of that same cell share 200 requests a second with them, until each has used its pass.
An allowance for each cell at the gateway was rejected on paper: it must read a link to learn the cell, so it would refuse requests that it now only delays.

**What the tester of that work tried, before any later mending.** One host had 2,000 programs in each of two cells, behind a gateway, and one cell stalled for 9 s. The other had no failed write, and none slower than 26 ms. G22's case was not tried.
