# An overload outlasted its cause

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** 120 programs wrote 20 times a second through a way that carried 160 requests. After an outage of
20 s no write was ever acked again. A burst did the same to nodes that were short of processor time.

**Cause.** A relay sent everything at once and oldest first, and forgot a request after 5 s while its bytes stayed
queued. Once the queue was 5 s long every reply was dropped. Resends kept it so: "busy" reset a program's back-off, and
each change of node sent a whole share of the table again.

**Fix.** Each link has a window for each cell (`relay/window.rs`), which counts what was sent whether or not the table
still has it. Moves, hedges and resends obey it. What finds no room waits in the table: the clients with fewest requests
go first, and then the newest. A request that a slow link is working towards is kept for up to 30 s. In the SDK each
pause grows with the wait so far, up to 2 s and with jitter, and only the cell's answer resets it. The relay's part is
enough for programs of earlier releases.

**Tests.** `crates/host/tests/relay/overload.rs` has a fixed capacity and programs that never back off. The SDK's part is
in `crates/sdk/tests/volume/shedding.rs`. In the first case, writes are now back to normal 2 s after the outage.

**Cost.** After an outage of over a second, a link starts at 16 requests and doubles with each round trip. A cell that
takes over 2 s for every request gets only a few dozen at a time from each link. A program that has been told "busy"
for some seconds notices the end up to 2 s late, and not 0.1 s. A hash set's insert and removal for each request.

**With only the gateways upgraded,** and nodes, agents and programs of 0.3, the burst no longer ends every write, but it
heals slowly. On a loaded machine it took 22, 25 and 32 s, and once over 80 s. Before the last fix of G21 it took 29, 45 and
52 s, and also once over 80 s. Five more runs were stopped at 30 s, not yet healed. With everything upgraded it takes
10 to 21 s, and with gateways of 0.3 next to nothing is acked. The old agents have no window, so the gateways mute their links, and
writes are normal once the last of those queues has been read. A gateway could read them faster only by giving up its
limit on floods, so the remedy is the agents' upgrade.
`known_issue_a_request_waits_for_all_that_an_agent_of_0_3_has_queued_in_vain`, in `crates/host/tests/relay/sockets.rs`, plays such an
agent and is expected to fail.

**What failed.** At first every reply widened the window. Writes were acked again, but each took 2 s for good, since
resends filled the room that their own replies had earned. So only a reply that has hardly queued earns room. What a
request takes with no queue is learned by steps, or the first replies after a stall would pass for it. A plain count of
unanswered requests was not built: junk is never answered, and would fill it.

**Since 0.5.** [Release 0.4 is the oldest that may run beside this one](../oldest-release.md), so the open part and its test are gone. It is a hazard of the upgrade to 0.4.
