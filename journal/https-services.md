# Programs as HTTPS services

Both services that were written as a new user would write them had their own attested TLS, and the limiter served a
fifth of what its server did with no volume.

## The channel

- **The quote is fetched by HTTP,** and is not in the certificate. A quote in a certificate has no nonce, so it cannot
  say that the launch owns its volume now. One in a TLS extension is out of reach of Python's `ssl`.
- **It covers the whole certificate,** which `attest` hands on to curl as a trust anchor.
- **The key is P-256.** An Ed25519 key could be derived from the launch key with no state, but fewer TLS clients take it.
- **rustls uses `ring`,** which the product has already. rustls deprecates that provider, because it has no post-quantum
  key exchange. The mesh's links have none either, and `aws-lc-rs` would be a second C library in every build.
- **Callers are named by key, and not by an authority.** An authority's certificates are withdrawn by their dates, and
  the host owns the clock. Doing that right needs a time query in each handshake.
- **A service does not read its standard input.** Otherwise the host would be a caller with no key.
- **A key can be imported only once.** A second import would revive a deleted key under another name.

The server is hyper on Tokio, in a crate of its own, so the C library and the SDK's other users build neither.
The port is bound before the claim and listens after it. So a launch with a wrong address fences nobody, and a standby
can wait between the two.

hyper closes a connection whose head is slow without a word, and closing on an unread body resets the connection and can
lose a 413. The server takes the stream back from hyper, to say 408 and to drain it.

Three flaws were put in, one at a time. `channel-impostor` caught a client that did not tie the quote to the certificate,
and one that skipped the handshake's signature. `channel-stranger` caught a server that took any caller's key.

## Speed

The target was half of what the same server does with no volume, with 64 connections. `benches/https_limiter.rs` ran on
32 cores of an AMD EPYC, with five nodes and real syncs on one disk. Each cell has three runs of 3 s, taken in turn, in
thousands of guesses a second, with the worst p99 in ms. The host withheld at most 0.24 s of CPU in a run.

| Guesses | One at a time for each account (282b8e3b) | Sharing a charge (382e6bdc) | The same, on four threads |
|---|---|---|---|
| No volume | 44.7, 40.9, 45.1 (2.2) | 42.2, 39.5, 44.0 (2.3) | 105.7, 98.1, 97.6 (1.2) |
| Wrong, even | 21.2, 20.8, 18.8 (5.1) | 20.4, 18.9, 18.2 (5.9) | 21.3, 19.9, 20.6 (5.7) |
| Wrong, 3.7% at the busiest account | 13.1, 13.3, 12.7 (63) | 18.5, 19.2, 18.8 (6.1) | 20.7, 20.4, 21.0 (5.8) |
| Wrong, one account | 0.85, 0.85, 0.82 (91) | 15.1, 15.3, 12.9 (7.6) | 23.9, 19.3, 21.3 (5.3) |
| 90% right, even | 14.0, 13.1, 13.5 (8.4) | 13.1, 13.1, 13.2 (6.9) | 14.5, 13.2, 14.2 (7.1) |

The second commit also has half an hour of other changes to main. The third column only changes the runtime in
`server.rs` to `new_multi_thread().worker_threads(4)`.

**That missed the target, with a ratio of 0.41 to 0.48.** The limiter is bound by its wait. A lone write takes 1.17 ms there,
so 64 callers in perfect step could make 55,000 a second. Out of step, each also waits for the syncs that are under way
at the host and at the nodes, and takes 2.9 ms even with threads to spare.

**The ratio says as much about the server as about the volume.** Four threads gain the limiter 8% on even traffic and the
bare server 140%, and so give the hand-made service's fifth. One thread stays, since that gain is small for the cores
that it takes. Traffic with a handshake for each request would want more, and was not measured.

**A wrong guess:** that one guess at a time for each account is enough, since real budgets are small. Uneven traffic
lost a third, and its p99 was twelve times as long. Now whoever has an account's turn charges for those that wait, and
judges them in order. Simply overlapping them was rejected, because right guesses in flight would show the account as
locked. A charge takes at most a sixteenth of what is left, so a crash still costs a small budget only one attempt.

Answering a right guess before its refill is acked would halve its wait, but would report a budget that is not saved.

## One write for a right guess

The charge now stores the guess beside the account. The verdict, and so the refill, follows from an acked record, and any launch comes to the same one.
The next charge, at any account, stores the plain record in its place. So the volume does not grow, and nothing is written between requests.
A stored guess that this launch has not judged is first confirmed by a read. The last attempt and a full volume keep the two writes.

| Rejected | Why |
|---|---|
| Work out the refill in constant time, inside the charge | It looks at the guess before the ack. |
| Keep the guess under a key of its own | Release 0.4 would pass over it, and a stale right guess could later refill the account. Now 0.4 refuses that record. |
| Store the plain record at once, without waiting | Each wrong guess would take two writes. |

Three runs of 2 s at 3a99b1e9, with at most 0.53 s of CPU withheld. The plain server made 37,300 to 45,500 a second.

| Guesses | Ratio before | Thousands a second | Ratio | p99, ms |
|---|---|---|---|---|
| Wrong, even | 0.51 to 0.57 | 21.5, 20.6, 21.3 | 0.57, 0.50, 0.57 | 4.8 to 5.8 |
| Wrong, uneven | 0.47 to 0.54 | 21.7, 20.7, 21.3 | 0.48, 0.48, 0.54 | 5.2 to 5.6 |
| Wrong, one account | 0.29 to 0.38 | 14.1, 15.0, 14.8 | 0.32, 0.35, 0.33 | 6.0 to 7.0 |
| 90% right, even | 0.34 to 0.35 | 20.6, 21.4, 20.4 | 0.55, 0.50, 0.49 | 4.5 to 4.9 |

**Saving CPU gained nothing that shows.** The profile's one peak was the search for a key's page, about 3 of the server thread's 50 µs a guess,
because `account/` filled the eight bytes that are compared first. With sixteen, wrong guesses are as fast as before. They wait for the write.

**A wrong guess:** that passing an account's turn on before sending the answers would keep two even groups in flight. One account gained nothing
measurable, since each guess there still waits for the charge before its own. Letting the first guess gather those that arrived with it (06030031) gained 2%
and 24% there and lost up to 6% elsewhere, in turns of 100 ms on a loaded machine. Overlapping one account's charges should bring it level with the
other rows, and was not built. It matters only to a budget of hundreds of attempts, since a charge takes at most a sixteenth.

The channel's key turned out to be P-384, rcgen's default, though this page said P-256. It now is P-256, and a test says so.
