# Late writes went to a known forger

Status: fixed

**How it showed.** `relays::forgers_among_the_nodes_and_gateways_are_soon_sent_next_to_nothing` failed about once in 75
runs on a busy machine. With one honest gateway that pauses for 25 ms, and one that forges, 50 late writes sent the
forger 442 requests. Each took 92 ms, against 28 ms beside a silent gateway.

**Cause.** A relay hedged to any link that served, and ranked a stall above a host's distrust. So once the honest link
was a few milliseconds late the forger came first, and the program's eight prompt resends all went there.

**Fix.** A link that a host avoids for a forgery gets no hedge, and ranks last, while some link that the host trusts
still offers the cell. A complaint can be wrong, so the bar lifts once every trusted link is closed, silent (100 ms at
first) or, for a gateway, shunned. A request that times out may still go to the blamed link. The brief distrust after a
refusal bars nothing.

**Tests.** `late_requests_do_not_go_to_a_known_forger` in `crates/host/tests/relay/forgeries.rs` fails without the fix,
and the test after it covers a wrong complaint. The first case, run three times, now sends the forger 3 requests, and a
late write takes 29 to 30 ms. The cluster test keeps its bound.

**Cost.** If a sound link was wrongly blamed and the only trusted one freezes, a request waits about 100 ms and not 10.
If that one is a node which answers probes and drops requests, a request can wait 150 ms.

**Not built.** Waiting a whole second for a silent trusted link. It would cover longer pauses, but a hostile gateway
could then hold writes up for that second whenever the honest one had been blamed for a node's forgeries.
