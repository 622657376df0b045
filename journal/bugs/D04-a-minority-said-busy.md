# A minority said "busy", and every write failed

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** With two liars among five hosts, writes and boots ended `unavailable`: beside another cell's liars,
with one honest voter in reach, and with the liars' own gateways.

**Cause.** A relay believed a majority of the links that had ever named the cell, and then asked no other. So the liars
were never blamed. A reply to no request ended a gateway's shunning. One cell's "busy" was believed of all.

**Fix.** The count now only says when the client is told. The host's next envelopes go to the links that have not said
it, until all have (`relay/busy.rs`). An answer from one of those blames the refusers. This is kept for each cell. Only
a reply to something that was asked shows a gateway to be of use.

**Tests.** `one_honest_link_is_found_however_many_say_busy` and `one_cells_being_busy_is_not_believed_of_another`, in
`crates/host/tests/relay/forgeries.rs`. The first case passes in all three layouts.

**Cost.** None in requests: a turn uses the requests that programs send anyway. Where liars outnumber the honest links
in reach, a write can still wait for a resend or two, once in each spell for which they are avoided.

**Not built.** Taking a node's hints only for the cell that most of its group names. A relay does not know voters from
spares, so hostile spares could then hide the cell altogether.
