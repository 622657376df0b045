# Requests that no node answers starved a host's sound programs

Status: partly fixed

Found by: a tester of the fixes to relays

**How it showed.** After a recovery, 100 programs that did not follow it kept asking, and no node answered. No other
program of that host could boot. It came with the windows of C1, and is in no release.

**Cause.** Only a reply frees a window. So it filled, and sound programs had to share its trickle with the others.

**Fix.** At an agent, a program's first request after each answer passes the window and takes no room in it
(`relay/pass.rs`). In case it is lost, the pass is renewed after 2, 4, 8... seconds, but not on a link that is working off
a queue. In the first case every boot and write now succeeds.

**Still open.** A gateway cannot tell one host's programs apart, so its own window still holds their requests back. With
100 such programs behind one gateway, single boots and writes took up to 7.5 s. With 300, boots still failed. That run
was not traced. With no gateway, the worst of the first case is 0.4 s.

**Tests.** In `crates/host/tests/relay/overload.rs`: `programs_that_no_node_answers_hold_up_no_other_of_their_host` and
`a_program_whose_request_was_lost_beside_unanswered_ones_gets_another_through`. Expected to fail:
`known_issue_a_request_waits_at_a_gateway_behind_its_own_hosts_unanswered_ones`.

**Cost.** An overloaded link's queue is longer by one request for each program, and by one more for each doubling of a stall.

**Not built.** A quicker trickle to nodes, which would fill a stalled node's queue as in C1. A gateway needs to be told
that a request was dropped, or that it had a pass. Either is a change of protocol.
