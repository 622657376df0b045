# What a member knows, and what a resume keeps

Parking is safe because a parked member is only a paused one. But a resumed launch starts blank, and is then given chosen parts. The design listed the member's *promises*,
and missed two things that it only *knew*: [the marks that it had heard](bugs/W6-a-resumed-member-forgot-its-marks.md), and
[a log that it had yet to delete](bugs/W50-a-crash-let-a-node-ack-beside-its-old-log.md). Each lost acked writes in a later recovery.

| Way to keep that from happening again | Outcome |
|---|---|
| Put the whole member in the baton | Not built. A stop cannot allocate, and the state may be half changed. |
| Name every field in a pattern with no `..` | Used for what a log holds (`LogReplay`). For the rest it would be 130 underscores, with no reason beside any. |
| Compare a resumed launch's first checkpoint with the log that it replaces | Built, in the simulator, for every resume. It compares all that a recovery is offered, so it needs no change for a new part. |
| A test that holds this page to the structs | Built: `crates/cli/tests/repository/resuming.rs`. A new field fails it until it has a row here. |

The test sees only the structs below, and not those inside them. A field may be dropped if a joiner, which never had it, is as safe. It must be kept if a peer, a program or a
recovery may rely on it.

## [`Node`](../crates/cell/node-core/src/node/mod.rs)

| Fields | After a resume |
|---|---|
| `me` | The member is the baton's. The keeper lets no launch take it that is older than the one that parked. |
| `stage`, `parking` | See below. |
| `failure_detector`, `via_follower` | Their numbers start with the hop, so no late answer fits a new question. The rest is heard again. |
| `credentials`, `is_second`, `retention`, `configured_seats`, `restart_obstacle`, `wall_clock`, `host_time`, `now` | The launch's own, from its platform and host |
| `took_part_in_founding`, `cache` | Used only before a launch has the state |
| `halt_challenge` | New, so halt orders expire, as at any restart. |
| `halt_tickets`, `halts_by_signers`, `status_tickets` | Dropped with their callers' links. No answer had left. |
| `exited`, `has_left_for_good` | A member that has left does not park. |
| `disk_fault`, `has_met_unreadable` | Found again. Nothing is acked before the new checkpoint is synced, and nothing unreadable is logged. |
| `forgot_dropped_launches` | It deletes them again, once it has caught up. |
| `last_heartbeat`, `next_heartbeat`, `hint`, `out` | Timers, and output that is lost as on a broken link |

## [`Parking`](../crates/cell/node-core/src/node/parking.rs)

| Fields | After a resume |
|---|---|
| `rules` | In the baton |
| `adoption` | The keeper that gave the baton had the secret. Any other is adopted by an entry. |
| `speakers` | Heard again with each heartbeat. An earlier launch of a peer has stopped, so its messages are only late. |
| `resumer`, `outbox`, `askers`, `asked_for`, `resumed`, `resumed_at`, `arrival`, `noted`, `lacks_keeper`, `lacks_log`, `has_unfit_log` | The launch's own dealings with its keeper |

## [`Member`](../crates/cell/node-core/src/member/mod.rs)

| Fields | After a resume |
|---|---|
| `me`, `cell`, `membership_proof`, `admitted` | In the baton, or made from it |
| `state_machine` | From the log, as far as that shows it as committed. It may be older than the member had applied, so the member votes in no round, answers no program and admits only founders until it has applied an entry of its own. |
| `consensus`, `write_path` | See below. |
| `halted` | A halted member does not park. |
| `announced`, `serves`, `shown_activation`, `forgot_predecessors` | Worked out again once it has caught up |
| `proposals`, `last_submitted`, `admin_proposals`, `voter_stops` | Requests that have no receipt yet. Their senders repeat them. A revocation that waited stays pending in the mesh directory. |
| `migration_scheduler`, `last_batch` | Open moves are in the state, and a batch may be sent again. |
| `order_turns` | Starts afresh. It orders keys' turns, and feeds the halt challenge, which is new anyway. |
| `unwritten_founders` | Starts with every founder unwritten, so the activation waits to hear them again. |
| `sync_probe`, `disk_trial`, `change_due_since` | A leader's. It resumes as a follower, and probes anew in a new term. |
| `links`, `round_trip`, `touch`, `ballots`, `catch_up`, `told_applied`, `roll_call_after_pause`, `is_returning`, `voters_up`, `leader_watch`, `watched_term`, `doubted_term`, `slow_disks`, `failing_voters`, `opinions`, `disk_has_failed`, `next_tick` | Health and timers. Only progress depends on them. |

## [`Consensus`](../crates/cell/node-core/src/consensus/mod.rs)

| Fields | After a resume |
|---|---|
| `node` | The term and vote are in the baton. Every entry that it acked is in the log. |
| `marks` | Those that it had logged go into its first checkpoint. Its own start with the hop. One that it had only heard is lost, as in a power cut, and no recovery could have read it. |
| `settled` | The log's commit index, which is synced before it is reported |
| `unsynced`, `unsynced_log`, `restored`, `incoming_snapshot` | No ack rests on a write that is not synced. |
| `outgoing_snapshots`, `helped`, `snapshot_source`, `cache` | The joiner asks again. |
| `logged`, `records_being_stored` | The log starts anew from a checkpoint. |
| `election`, `stall`, `last_leader`, `is_overruled`, `silent_ticks`, `elections`, `may_yield`, `unmet` | When to campaign, and a count. Only progress depends on them. |

## [`WritePath`](../crates/cell/node-core/src/write_path/mod.rs)

| Fields | After a resume |
|---|---|
| `tips` | From the log, with their guards. A vote waits for their sync. |
| `sits_out` | Set, until its own entry is applied |
| `coordinator` | See below. |
| `held_votes`, `effects` | They had not left. |
| `me`, `duty`, `situation`, `largest_round` | Its id, and hints |

## [`Coordinator`](../crates/cell/node-core/src/quorum/coordinator.rs)

| Fields | After a resume |
|---|---|
| `last_round`, `submitter` | Their numbers start with the hop. A drain starts again, from the state and the tips. An event that no entry had yet is lost, as at any restart. |
| `advances`, `confirmations`, `lookups`, `held_claims`, `behind_a_freeze`, `unanswered` | Unanswered requests, which their programs repeat |
| `applied` | Heard again. Claims are held until then. |
| `me`, `trials`, `has_finished_trial`, `last_round_timing` | Its id, and timings |

## [`Thread`](../crates/cell/node/src/log/thread.rs)

| Fields | After a resume |
|---|---|
| `note` | See below. |
| `dir` | The launch must find the noted log in its own, which the member's `.home` file must name. If that is changed after the log was read, it counts as left. |
| `left` | Cannot be kept, since these are open directories. So a node that has left one does not park. |
| `moves` | Counts this launch's changes of directory, from 0 |
| `keys`, `unused` | Numbers of files and frames start with the hop, so no nonce repeats. |
| `layout` | Always blocks |
| `marker`, `sizes`, `tell` | The same in every launch |
| `writer`, `pause`, `due`, `close_at`, `segments`, `segment_bytes` | Of one run of the log. The launch starts another. |

## [`NotedLog`](../crates/cell/node/src/log/note.rs)

| Fields | After a resume |
|---|---|
| `synced`, `is_inherited` | Sent with the baton. It stands until the launch's own checkpoint is synced. |
| `is_between_disks` | Such a node does not park. |
| `is_broken`, `is_lost` | The launch checks every noted byte itself. |
| `end` | Of this launch's frames |
