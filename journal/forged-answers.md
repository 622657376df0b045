# A host that forges answers to the relays

## The problem

Relays hold no keys, and judged a node by how late it was. A host that answers in its node's name is never late. With one near node that said "busy" to
everything, [a check](checking-the-cell.md#a-host-that-forges-answers-to-the-relays) saw 999 of 1,000 writes shed. Junk replies were as good: the relay
passed one on and forgot the request, and the program sent it again after 400 ms, to the same node. So one host could stop the programs nearest to it.

Reading for the same kind of fault found five more ways. The host could name a higher term, so that no other node seemed to serve. Two hosts could redirect
a request to each other for ever. A host could guess the tags of requests that went elsewhere, and answer those. It could answer a hello itself, which
ended the boot as `not_attested`. And the simulator found that it could drop one request in twenty, since a link that answers later ones was never late.

## The options

| Option | Why, or why not |
|---|---|
| Give relays a key for each node's link | The host still chooses what to delay, and the node would have to attest to every relay. It does nothing about a gateway's host. Not built. |
| Send a resend to every node, and pass on all the answers | It needs no judgement, but learns nothing, so each write pays five times over for as long as the host goes on. Not built. |
| Count complaints from all clients, and eject a node that draws many | Relays do not authenticate clients, so one host could eject sound nodes for all. Not built. |
| **A complaint changes only where its own host's envelopes go** | A liar harms only itself, so nothing need be proved. Each host pays one extra trip to learn, and again after 4, 16 and then every 64 s. |

A complaint is a probe with a route of its own, so a relay or node of release 0.2 takes it for any probe. The program needs no new check to make one: if
the answer with a request's tag has come and that request still waits, the answer was no good. That covers junk and replays alike.

An agent cannot tell whether its gateway or a node forged the answer. Leaving the gateway at once would make every gateway learn of every hostile node in turn, up to
seven trips. So it passes the complaint on, and leaves only at the third.

"Busy" needs no program. The relay offers the envelope to other nodes until a majority has refused it. That would triple the refusals of an overload, so
a majority's word then holds for that host for 100 ms. A sound node is sometimes busy, so one that was gone round is avoided for only 50 ms to 2 s.

## Results

The simulator's forgers pick a response, a share of the envelopes, a delay, false terms and guessed tags, for one or two nodes of three or five.

| | Cases that broke the promise | Longest wait | Longest boot |
|---|---|---|---|
| With complaints, and refusals offered to others | 64 of 2,000 | 380 ms | 622 ms |
| **Also, one hedge for each request that a link has passed over** | 0 of 2,000 | 27 ms | 665 ms |

Most requests that a link passes over are boots or junk, so their hedges take only the top fifth of a busy relay's budget. Holding a quiet agent to that too broke 16 cases.

## What is not covered

- A program built with release 0.2 does not complain. It is spared "busy", and whatever its host's newer programs have found out.
- A node's host can flood the relays that dial it, with hints for example. Nothing limits what a relay reads from a node.
