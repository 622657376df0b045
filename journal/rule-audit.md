# The code, read against its design

## The problem

The simulator and the adversarial host find the faults that they were written to look for. So the trusted crates and the operator's library
were read once more by a model that did not write them, rule by rule, asking what a hostile host would try. Paths are under `crates/`.

Every fault below had passed the whole suite. Most were outside the write path, where the tests had taken the operator's network for honest.

## Faults found

Each has a test that fails without its fix, except where the last column says otherwise.

| Fault | What a host could do | Fix |
|---|---|---|
| A checkpoint only named a digest, and the chain did not cover it | With a sealing key from a retired release, seal any state as the head, and the mended release booted on it | A record carries each checkpoint's fingerprint. See [checkpoints](checkpoints.md) |
| A new leader checked commands against floors that it had not applied yet | Kill the leader just after the owner's receipt, and have the retired release claim, write or destroy. The test destroyed a volume | A leader makes no batch until it has applied an entry of its own term. That is one more commit in a failover |
| Orders took their number, guards and completion from `status` | State a past number and replay its receipt. Or state future ones, and keep the signed orders for a better day. Or call a seat's removal complete | The leader signs its view for a nonce, behind a log entry. `order next` gives the number for offline signing |
| `order submit` skipped the guards, and an old permit's receipt read as a permit | Have a second node stopped, or a floor set that locks out the voters | The same guards. A permit must be open in the signed view, and an order with a future number is not sent |
| A plan counted a log as read wherever it was found | Silence the honest machine and supply an old copy of its log. The plan showed nothing missing, and told signers that one honest holder was enough | Copies are marked, and bring the stricter assumption |
| Offers were not fresh | Replay an honest machine's offer from an earlier attempt, to the same effect | An offer answers a nonce |
| A halt's reply was reported as fact | Fake it, and keep the old identity serving | No reply can prove it, since a clone with no state would sign one too. The plan names each seat whose log proves no halt |
| In a recovery only the keeper checked the floors, and only on itself | Offer a retired node release, which need not check | The draft refuses any node below the floors in any log, so the signers' tool does too |
| An old copy of the volume register made a known name look new | Nothing by itself, but the next signing gave it a second, empty volume to boot | Among several cells, a name is placed only on `--new` |
| Behind a dead disk each heartbeat queued a record, for ever | Grow a node by some kilobytes a second | Past a bound, the member hears nothing until its disk answers |
| A new machine's secrets file was synced, and its directory was not | Nothing; a power cut could lose the file | Synced. No test can see this |

For the floors we weighed putting each caller's program and signer in the log entry, so that they are judged when it is applied. That makes every
command about an eighth longer, to mend a window of one commit. Under one leader there is no such fault: a command that is batched before the floor
is applied was also sent before its receipt existed.

## Suspected, and left

- **A fenced instance's disk is `stale`, not `forked`.** Its chain is sound and ends before the head, which is what `stale` means. The mesh keeps only the last
  claim, so in general nobody can tell that those last writes were never acked. Both refuse.
- **A founder that dies before its machine has the charter waits for it.** It is one more failed node until the operator publishes, which is the next step of
  founding. The other way is a node that picks its own cell.
- **Decoders.** postcard drops a list's length hint if the input is shorter, and serde caps what it reserves. The worst case is a list of empty lists, at 24 bytes
  for a byte before a `Vec`'s slack, and no message that a host can send a node passes 256 KiB. Files seal each length, or cap it.
- **A launch can win two claims**, if it never hears of the first and a rival claims in between. It served nothing under the first, so that one is like any boot that died.
- **A forged node log.** Logs are sealed to a lineage's nodes, so a leaked key forges one. The threat model now says so.
- **A mesh directory from before a second cell was added** still places a name without `--new`. The owner has to sign from one copy.

## Where each rule is kept

| Rule | Where |
|---|---|
| No safety decision uses a clock or a host's unsigned word | `mesh` and `sdk/instance` use time only to retry, give up and judge health. `ops/orders.rs` acts on signed replies alone |
| The platform checks the manifest, runs the measured bytes and keeps the host out | `platform/server.rs`, `image.rs` (a sealed copy is hashed and run), `isolation.rs`; `enclave/dir.rs` follows no link |
| A volume's id and key come from its name and lineage | `protocol/ids.rs`, `Machine::issue`; `ops/register.rs` keeps the lineage |
| An answer leaves by one path, after a majority's sync | `Proposals::applied`. `consensus/unsynced.rs` holds acks and votes until the mark is synced |
| The head is answered only after a round that began later | A read waits for a log entry too, which is stronger than a read index. Followers only redirect |
| No counter labels two states | `Log::drive` seals within the window; `record.rs` jumps past it and keeps generations apart |
| Only a record that names this launch, on its own chain, acks | `Owner::hear`; `Instance::outcome` tells doubt from refusal |
| Seal, sync, advance, ack | `Owner::disk_done` alone makes a digest fit to send; `os/dir_disk.rs` syncs a new file's directory |
| Head, verify, sync, claim, serve | `instance/boot.rs` |
| A write in doubt is settled by the next claim | A claim names the epoch and digest; `load.rs` reads nothing past the head |
| A missing volume is not a new one | `Boot::start_loading`; `Channel::hear` takes "unknown" only from the cell of birth |
| A fenced instance wipes itself and stays ended | `Instance::drive`, `State::effects` |
| Reads are confirmed | `Marks::cover`, for failed transactions too; `programs/limiter.rs` charges first |
| An instance writes only its own files, and a checkpoint is part of the chain | `instance/log.rs`, `checkpoint.rs`; each file's key has a salt of this launch |
| One attested handshake, and keys that any node can derive | `protocol/handshake.rs`, `SessionRoot::session` |
| A MAC for each direction, and a reply tied to its request | `protocol/frame.rs`. The serial is the nonce; see [sessions](sessions.md) |
| A restarted node is a new member | `Node::new` takes no log for a joiner; `steward.rs` swaps by joint consensus |
| One vote for a seat, no displacement of the healthy, no zone with half | `Reconciler::choice`, `may_be_displaced`, `cheapest` |
| Peers attest each other, and the secret stays off disks | `node/peers/attest.rs`; `Member::hear_pulse` admits. No log record holds the secret |
| Founding is explicit, signed and happens once | `protocol/founding.rs`, `mesh/candidate.rs`; `ops/supervisor.rs` relaunches only to join |
| Orders are signed, numbered and logged, and floors only rise | `member/admin.rs`, `state/orders.rs`, `state/policy.rs` |
| Every queue is bounded | `node/door`, `peers/link.rs`, `mesh/proposals.rs`, `consensus/unsynced.rs` |
| One cell at most answers for a volume | `state/moves.rs`. A signature stands in for the attested link; see [moves](moves.md) |
| A restarted majority stays closed, and a stop needs a permit | Strangers cannot vote, and there is no flag; `Membership::permit_stop` |
| Old logs stay until the swap is complete | `Member::has_succeeded_them`, `node/disk.rs` |
| Recovery takes the best log of a majority, under a new identity | `draft_recovery`, `mesh/log.rs`, `ops/signing.rs` |

## What it leans on

| Library or call | Checked |
|---|---|
| raft-rs | Each known pitfall has its guard; see [the consensus library](consensus-library.md). Its source also asserts that a new leader has no unsynced entries, which holds because vote requests wait for the disk. It keeps a record for each `Ready` until that is synced, which was half of the dead disk's growth |
| snow | A failed `read_message` restores the handshake, so junk does not spoil a greeting. The session is sent after the exchange with the token's own key |
| ring | No key and nonce repeat. A volume's file has a salted key and counts its blocks; a node's file has a key from its member id, and a recycled one is renamed first |
| Sync and rename | A new name is followed by a sync of its directory, a failed sync is never retried, and documents are synced before they are renamed |
| Landlock and users | A kernel without Landlock yields no ruleset, and nothing starts. `no_new_privs` comes before the sandbox, and groups change before users |
