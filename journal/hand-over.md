# Handing over a baton

## The problem

Three bugs lost a baton with every keeper alive: [W20](bugs/W20-a-stalled-keeper-lost-its-baton.md), in two ways, and [V83](bugs/V83-a-parked-majority-is-lost.md). The node repeated
itself on a reliable link until that closed, a stop gave up after a second, and the keeper obeyed a stale order. The models had batons that move in one step, and the simulator had no
socket that could fill.

Keepers outlive releases, and one of 0.5 closes the link at a message that it does not know. A node of 0.5 does the same. Neither says which release it is.

## The rules

1. A launch has one small batch of messages on its way. The batch ends with `List`, whose reply shows that all before it has been answered.
2. A launch that has asked for a baton and not used it gives it back, when it stops or has joined. The keeper then parks the member at the next hop.
3. `Forget` concerns only the members and hops that the keeper held before that link's handshake.
4. `End` and `Stop` first read every link to its end.

| Question | Option | Outcome |
|---|---|---|
| How is a socket kept from filling? | Wait for the reply to `CallRoll` or `Take` | Not enough. A tally also answers `Count`, and peers' roll calls fill the socket of a voter that asks nothing. |
| | A batch that ends with `List` | Chosen. Keepers of 0.5 answer it. |
| What if a launch stops with its `Take` unanswered? | Wait longer | Any limit loses to a longer pause. The wait of a second stays, for keepers of 0.5. |
| | Put the baton back if the send fails | Unsafe, since the host may have the bytes. The model's `KeeperTrustsAFailedSend` shows it. |
| | Pass over a `Take` from a closed link | Built, for a launch that is killed. It only narrows the race. |
| | `GiveBack`, sent after the gate has closed | Chosen. It is the word of the one launch that could hold the baton, and has the effect of a resume and a stop with nothing between. So no hop is given out twice. |
| How is `Forget` made exact? | A new message that names members and hops | Not built. A node could not know whether its keeper reads it, and both sides would need the old message too. |
| | The keeper lists them when the link is made | Chosen. It needs no format, and mends nodes of 0.5 too. A baton that comes in just after a link is made stays until the next launch. |

## Checks

`lab/models/tests/parking/hand_over.rs` has one keeper, sockets of four messages that close when full, and any order between links.

| Host | Launches | States | Checked | Planted bugs, all caught |
|---|---|---|---|---|
| Honest | Three in turn | 941,667 | The voter's baton is kept at the end | `AsksASilentKeeperAgain`, `UnusedBatonIsDropped`, `ForgetErasesLaterBatons` |
| Kills, cuts and asks for end files | Two at once | 136,848 | No member resumes from an old baton, or after its end | `UsedBatonIsGivenBack`, `AnyLinkGivesBack`, `KeeperTrustsAFailedSend` |

The simulator runs the real keeper and node with the first four planted. It now fails if 80 messages wait in a socket, and its careful seeds stop a launch that awaits a baton.

## What is left

- A keeper of 0.5 gains only the first rule. It closes the link at `GiveBack`, so a stop sends that last, and a node that runs on gets a new link.
- A launch that is killed outright after the keeper has sent its baton loses the member, like any killed node.
