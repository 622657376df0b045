# Time that no host can hurry

The sample limiter locked an account for ever, because its only clock was the host's. Both services that were written
as a new user would write them had to invent a time beacon. `crates/time` replaces those.

## Which Roughtime code

| Option | What it brings | Result |
|---|---|---|
| `roughenough-client` and `-server` 2.2 | `aws-lc-rs`, a second C library of cryptography, and `clap`, `jiff` and `tracing-subscriber`, with no feature to leave them out | Rejected. All of it would be in the C library. And the node's image is in the same package as `dev`, so Cargo would turn `tracing-subscriber`'s default features on there too. |
| `roughenough-protocol` alone, with `ring` | Two macro crates | Chosen. It has all the parsing. Ours are the two signature checks and the Merkle path, about 35 lines, and as many for `dev`'s server. |

The risk is that our client and our server agree with each other and with nobody else. So the real `roughenough_server`
was run on loopback, and one answer from a batch of eight is a fixture. A test flips each of its bits.
The check parses only the bytes that a signature covers, so it cannot read one copy of a tag and verify another.

## Where a stamp lives

A spend must not wait for a time server, so it is stamped after its ack. These were reasoned, and only the last was built.

- **One timeline for the volume,** from a round's number to its stamp. One write stamps everything, but the timeline
  grows by 86,400 entries a day or more, and thinning it needs every rule's duration.
- **An index of unstamped records.** It adds a key to each spend, and a full volume refuses it.
- **In each account's record,** as running totals with a time each. What waits for a stamp is kept in memory, and a
  rule's constructor finds it again by a scan. Stamps in the same 96th of a window merge into the later one, so a key
  that signs every second has at most 97.

The design said to note the acked counter, but a transaction's body does not know its counter. The running total serves
instead, with one hole: a right guess deletes the record, and the next lockout has the same total. A host that held an
answer across that would backdate it. So each record has a random id.

## No retry inside a call

The first idea was that a refusal asks for the time and tries again. That makes every call asynchronous, and none could
be part of a program's transaction. In its place the clock's thread keeps the times at which waits end, and uses the
host's clock only to decide when to ask. A refusal also asks for a new stamp, which undoes a liar's late one.

## The limiter keeps its record

It uses `Timer`, and not `Lockout`. Moving the count out of its accounts would need room that a full volume of 0.4 does
not have, and a 0.4 manifest would then see a stale count and give the attempts again. The timer starts in a
transaction of its own, made right behind the charge, so that a full volume refuses only the lockout's end.

## Do the attacks bite?

The adversary's three servers run on a clock that moves only when it says so. One rule judges both kinds of limit: no
more than the allowed number of grants within the period, in true time. Each flaw below was put in by itself.

| Flaw | Caught by |
|---|---|
| The Merkle root is not compared, so any old answer passes | `time-replay` |
| A stamp covers all that the record holds when the answer comes | `time-reorder` |
| `--time-quorum 1`, which a test keeps as the control | `time-lie` |

Against two real servers on loopback, one on IPv4 and one on IPv6, a lockout of 4 s ended after 14 to 15 s: their radius
is 5 s. That run also showed `retry_after_s` standing at 4 for ten seconds, because it was capped at the period. It now
includes the radii. The real client accepts the answers of `dev`'s server.
