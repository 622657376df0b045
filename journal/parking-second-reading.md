# A second reading of parking, the node's loop and prompt ballots

A model that wrote none of the code read a7bef00c to 0822afe9. It found no sequence that loses an acked write, forks a cell, confirms a stale read,
reuses a nonce or leaks the secret. It found two that lose a parked member:
[S20](bugs/S20-a-resumed-node-on-a-full-disk-lost-its-baton.md) and [S21](bugs/S21-a-resumed-launch-could-write-a-log-that-it-did-not-note.md).
Only S20 and its control were run on real processes. The rest is reasoning.

## Suspicions that came to nothing

| Suspicion | Why it holds |
|---|---|
| A turn on the log's thread deadlocks a stop, or sends after it. | It holds no log gate while it waits at the core's, and its outputs follow that gate. The frame is noted before the turn begins. |
| A node leaves both a halt and a baton. | The note becomes `End` before the halted checkpoint reaches the log. |
| A resumed launch repeats a file's key. | Checkpoints, records, segments and the end file all start at its hop, and a keeper gives each hop once. |
| A resumed member's first submission sets its reports back, since its state is old. | It does. But a settled freeze or drain stays settled, and the member reports again. |
| A leader commits past the end of a resumed follower's log, and panics it. | Only acks move `matched`, and they still wait for the sync. |
| A peer's entries or snapshot reach a candidate, which then wins with an unsynced log. | Both go through `follow_term`. |
| End files of earlier members prove a plan. | A majority of the old voters holds the change, so the best of their logs asks for the new voters too. |

## Changed tests

| Test | Verdict |
|---|---|
| `the_probe_does_not_keep_a_joiner...` | Its seeds went from 6 to 48 after it failed at 1.61 against 1.6. They include the old ones and the limit is the same, so it tests the same mean with less noise. Its check of the planted bug is looser: at 400 and 800 ms nothing now shows that the limit can fail. |
| `thousands_of_seeds...` | As strict. The same seeds are judged, and `rare_states.rs` demands the four states. |
| `has_lost_majority` | The same without keepers. With them, parked members count as alive, which demands more. |
| The other slow-disk tests | As strict, or stricter. |
| The tests that now stop keepers, remove end files, expect exit 3 of a halt, or skip `waiting:` | Their other assertions are unchanged. |
| The tests of rounds, the relays' pace and large frames | They follow the new mechanisms. |

## Not covered

The supervisors of nodes and keepers, the systemd units, the changes to `client_io` and `peers`, and the simulator's own parking code. Nor were
tagged names, moves, bundles, time or channels read. No bug was planted.
