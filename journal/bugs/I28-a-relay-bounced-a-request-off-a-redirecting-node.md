# A relay bounced a request off a redirecting node without pause

Status: fixed
Found by: the simulator, whose seeds 31023416 and 31025928 ran for minutes without ending

**How it showed.** A gateway sent one request to one node over a thousand times, each time as soon as it was redirected. Its list of the
request's refusals grew with each. The simulated network also repeats packets, so the traffic multiplied. No answer was wrong. Windows
are newer than release 0.3.

**Cause.** The node's hint was out of date, and the only other link had a full window. So the request went to the backlog. The refusal
had made room on the first link, and the backlog gave it the request again at once.

**Fix.** A request that one link redirects twice waits for the next sweep, as one does that has no other link (`relay/refusals.rs`).

**Test.** `a_redirected_request_does_not_spin_while_the_other_link_is_full` in `crates/host/tests/relay/overload.rs`. Both seeds now pass.

**Cost.** Such a request waits up to 10 ms. None in formats.

**Rejected, on paper.** Keeping a held request from its refusers. It would wait for the full link though the first served again, and hold
up the backlog behind it.
