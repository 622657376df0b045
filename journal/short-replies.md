# Replies that leave out what the request says

## The problem

At 4,000,000 writes a second, the links between gateways and nodes carry over half of a node's bytes, and the network is one of the limits. With its envelope an advance
takes about 135 bytes and its ack about 120. The ack repeats the request's serial, MAC, counter, digest, launch and security version, all of which the relay still holds.

## The options

| Option | Bytes of an ack | Verdict |
|---|---|---|
| A new reply frame, from end to end | About 42 | Programs cannot all be rebuilt at once, and a node would have to learn from a request which frames its program reads. |
| **The same frame and MAC, restored by the relay** | About 42 | Chosen. Only the one link negotiates, and programs check the bytes that they always did. |
| One envelope for a run of replies | About 28 | Not built. It saves a further 8% of the link, and needs a second framing. |
| Also a table of callers for each link, to shorten requests | 55 fewer in a request | Not built. A node would hold state for each program and link, and it holds no session today. |

A short reply is the record's epoch, its count of moves and the whole reply's MAC. A node sends one only if restoring it gives exactly its answer, which it checks with the
function that the relay uses. So an ack that carries a later counter, a refusal and every answer in a boot travel whole.

No promise rests on the relay. If it restores wrongly, or a node's host alters the short form, the MAC fails, and the program complains as it does of [any forgery](forged-answers.md).

A relay asks with a probe, which a node of 0.2 answers like any other. A node sends short replies only on a link that has asked. So all four mixes of releases work, and no level is needed.

## What it gives and costs

At Keyhold's load a node's machine now sends 21 MB/s, against 27 in 0.2, its peers' traffic included.

Restoring is 1.4% of a gateway's time in a profile. The hop from gateway to agent stays whole, since its cost is [for each packet](gateway-turns.md).
