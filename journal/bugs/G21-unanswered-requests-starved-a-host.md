# Requests that no node answers starved a host's sound programs

Status: fixed

Found by: a tester of the fixes to relays

**How it showed.** After a recovery, 100 programs that did not follow it kept asking, and none got a reply. No other
program of that host could boot. It came with the windows of C1, and is in no release.

**Cause.** Only a reply freed a window. So it filled with requests that were in no queue, and sound programs had to share
its trickle with the others. We first thought that the nodes dropped these requests in silence. A recovered cell says
"busy" to them, and the window ignored that. Only a cell that was never recovered was silent, about damaged frames.

**Fix.** A "busy" or a redirect takes its own request out of the window, and no other. It earns no room, so the work that
a node has taken on is limited as before. A node says "busy" to every frame that it cannot check. Relays of all releases
know that message, so the protocol needs no new one.

At an agent, a program's first request after each answer also passes the window (`relay/pass.rs`). In case it is lost,
the pass is renewed after 2, 4, 8... seconds, but not on a link that is working off a queue.

| Worst call of a sound program | With passes alone | Now |
|---|---|---|
| The first case, with 100 or 300 programs | 10 s, and failed | 0.1 s |
| With 60, after the gateway restarts | 5 s after its return | 0.15 s after it |
| 600 clients send damaged frames to a cell that was never recovered | 6 s, with only the window mended | 0.02 s |

With 300 and an agent or a gateway of 0.3, the worst is 0.3 s. C1's burst heals in 12, 13 and 10 s both before and after.

**Tests.** In `crates/host/tests/relay/overload.rs`: `a_request_does_not_wait_behind_its_own_clients_refused_ones`,
`a_refusal_makes_room_for_its_own_copy_and_no_other`, `programs_that_no_node_answers_hold_up_no_other_of_their_host` and
`a_program_whose_request_was_lost_beside_unanswered_ones_gets_another_through`. The node's part is in
`no_altered_frame_reaches_the_core`. The first replaces an expected failure whose node was silent. No relay can pass
that one, since it must hold back from a node that has stalled, which looks the same.

**Cost.** An overloaded link's queue is longer by one request for each program, and by one more for each doubling of a stall.
A node writes 22 bytes for each bad frame. A gateway offers a host's junk to a majority of the nodes about ten times a
second, as it already did after a recovery, and may spend an ejected link's trial on it. Junk reaches the nodes at the
500 a second that each link is allowed, as in 0.3. A hostile node keeps its window open by refusing, which a forged
reply did already. Until its nodes are upgraded, a cell that was never recovered is still silent about damaged frames.

**What failed.** Passes alone. A gateway cannot tell one host's programs apart, so its own window still held their requests
back, and a pass that was spent on a link that closed was gone for 2 s or more. A quicker trickle was not built: it would
fill a stalled node's queue as in C1.

**Still open, before nodes of 0.3.** Their silence about a host's damaged frames fills a new gateway's window, and that host's sound
requests wait. Other hosts go on (`junk_that_fills_a_gateways_window_holds_up_no_other_host`). The manual's order, nodes first, avoids it.
`known_issue_a_request_waits_behind_its_hosts_damaged_ones_before_a_node_of_0_3` is expected to fail.

**Since 0.5.** [Release 0.4 is the oldest that may run beside this one](../oldest-release.md), so the open part and its test are gone. It is a hazard of the upgrade to 0.4.
