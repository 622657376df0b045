# Sessions between programs and the mesh

## The problem

A program must know that an answer came from its cell and belongs to its question. At 400,000 writes a
second, one Ed25519 check a write (40 µs) would take 16 cores. And when the leader dies, 40,000 programs
must not all shake hands again: at about 0.35 ms of a node's time each, that is 14 CPU-seconds inside a 100 ms budget.

## Options

| Option | Cost for a write | At a failover | Verdict |
|---|---|---|---|
| Sign every request and reply | about 57 µs on the leader | nothing | Too slow |
| A TLS or Noise channel to the leader | 0.3 µs | 40,000 handshakes; relays cannot pack or resend | Too slow when it matters |
| Session keys in the replicated state | 0.4 µs | nothing | A log entry for each launch, and a table that hosts can grow without limit |
| **Keys derived from the cell's secret and the frame's header** | one derivation and two MACs | nothing | Chosen |

The costs are estimates from the unit figures of the survey made before the project began; the first three were rejected on those, not built.

## Details that took thought

- **Noise IX, not IK or XX.** XX takes three messages, so a node would have to keep state between two, and a relay would have to keep a handshake on one node.
  IK needs the node's key beforehand, which the program does not have, least of all after a move. IX is one round trip with any node. Its hello is neither secret nor
  known to be fresh, and need not be: it holds a public token, and only that token's launch key can read the welcome.
- **The welcome proves the cell's key, not only the node's image.** A genuine node that was never admitted could otherwise be talked into answering as a cell.
- **MACs, not an AEAD.** One request can draw several replies under one key, from different leaders. Nothing in a frame is secret: the digest is keyed.
- **The answer is the record.** A list of outcomes (accepted, duplicate, fenced, lost claim) can be misread when
  it answers a resend. The record after the entry is true whichever copy of the request drew it, and the SDK judges it in one place.
- **The nonce is the serial.** Session keys belong to one launch, and a launch opens its volume once, so a counter is as fresh as a random number and also tells the SDK
  whether a request was made after a read began.
- **The signing key's serial is in every frame.** Checking it only at the handshake would let a program signed with a stolen key keep its session, and claim,
  for ever.
