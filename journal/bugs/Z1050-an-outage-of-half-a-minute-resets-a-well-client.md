# An outage of half a minute resets a well client

Status: fixed
Found by: a tester of the gate's fixes

**How it shows.** A connection idled for 14 s, and its link then dropped every packet for 29 s while the client sent a request. The proxy reset it 17 s after the link was back. It came with the fix of Z465.

**Cause.** `SilenceWatch` counted from the last ack, so idleness counted as silence. The kernel's retries double, so its three unanswered packets could all be old. The far side's own probes did not count as life.
The keepalive had the first of these mistakes too: its probes spanned only 40 s.

**Fix.** There is one rule for both: a connection ends only when a packet that was sent a minute or more after the first unanswered one is unanswered too, and no packet of any kind has come in between.
`SilentSpell` keeps that state, and the keepalive's probes span 60 s. [The options](../silent-peers.md) are on a page of their own.

**Tests.** `only_a_retry_after_a_whole_minute_of_silence_gives_a_peer_up`, `a_peer_whose_probes_arrive_is_kept_though_its_acks_do_not` and `the_probes_of_an_idle_connection_span_a_whole_minute`.

**Cost.** A vanished client's locks are free after 80 s, where it was 60 s. With a reply under way it takes about 110 s, since the kernel's first retry after the minute comes at 102 s.

**What its tester tried.** A Redis client behind a proxy got its reply after outages of 29 s and 58 s that followed 14 s of idleness, and after one of 58 s that followed none. A peer that vanishes for good was not timed.
