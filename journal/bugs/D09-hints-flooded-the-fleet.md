# One host's hints flooded the fleet

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** Hints of an invented cell with a changing generation made each idle program send 1,300 requests a
second. A plain stream of hints took a gateway's whole core.

**Cause.** Relays announced any cell on one link's word, at any rate, and read all that a node sent. The SDK took each
change of generation for news.

**Fix.** A cell's generation is announced only if half of the links of some group name the cell. Its hint changes at
most 20 times a second, or once a second without that backing. A link that sends over 500 envelopes a second that answer
nothing is closed for 4 s (`net/chatter.rs`). The SDK rests for 3 s after it has looked for a move, and up to a minute
while news keeps coming. It asks for an activation at most twice a second.

**Tests.** `crates/host/tests/relay/hints.rs`, `a_node_that_floods_a_gateway_with_hints_is_hung_up_on` in `sockets.rs`,
and `crates/sdk/tests/volume/hints.rs`. In the first cases idle programs now send nothing, and the median read is as
quick as without the flood.

**Cost.** An idle program can learn of a second recovery of another cell some seconds later.

**Not built.** Announcing only cells that most nodes name: one honest voter in reach must be enough. Taking only a rise
of generation for news: one forged high generation would then hide every real one.
