# Taking over from a busy owner

## The problem

A claim names the head that the claimant has verified, so it loses to any write that lands in between. With `kv` writing tens of thousands of times a second, a second launch in the same directory
lost all 16 of its attempts and ended as `unavailable` in 20 runs of 20 (release 0.1). Quorum writes make an owner faster and a claim slower, which widens the gap.

## Options

| Option | Verdict |
|---|---|
| More attempts, or verify only the new records | Narrows the race, but an owner with a write always in flight still wins it. Not built |
| Claim first, and verify afterwards | Any stale clone would stop the owner. Not built |
| Let a claim name a recent digest | The mesh would keep a history, and the claimant would still have to verify the rest after it had taken over. Not built |
| **Fence the owner without claiming, once the disk has shown that it follows the owner** | Chosen. The same takeover succeeded in 20 runs of 20, in 29 to 98 ms from launch to boot, on a busy shared machine |

## Why this keeps the rule that a boot verifies before it claims

That rule gives two things.

**No instance serves a state other than the head.** This is untouched. A fence gives its sender nothing: it leaves the volume with no owner, at the same counter, digest and epoch. The sender must still
verify the head and win a claim. The mesh settles the owner's writes in flight as it does for a claim, and checks the sender's program, security version and floors in the same way. A fence names an epoch,
so a replayed one does nothing to a later owner.

**A copy that cannot show the head does not disturb the owner.** This becomes: a copy that is not receiving the owner's writes does not disturb it. A boot fences only after two separate looks have each found
a sound chain that is longer than at the look before, and that reaches past the head as it was when the boot began. Only the volume's key can seal such records, and they did not exist when the boot started.
An old snapshot cannot gain them, and nor can a copy that was current once. One gain was not enough, because a copy that is still being made when the boot begins grows once and then stops.

A host that feeds a clone the owner's new records and then stops can have the owner fenced, with the clone refused. That host holds the owner's current files, so it could as well have paused the owner and claimed.
Nothing is lost: the owner's directory still boots.

## Tests

In `crates/sdk/tests/volume/takeovers.rs` the owner has a write acked between any two steps of the claimant, so every plain claim loses. Claimants in the same directory, or on a copy that has each head in time, must win with
every acked write. Copies that stop, or that lack a file, must be refused with the owner unharmed. `crates/cli/tests/cluster/takeovers.rs` does the same with real processes.

## Which disk may fence

The rule above let a mirror fence by luck (H96). A fence stops the head past what a copy has, so the copy must be sure to get the rest.

| Option | Verdict |
|---|---|
| A fence that lapses, or that the owner undoes with a second claim | It would end the whole kind, and let any mirror take over. But an instance would span two epochs with unacked writes between them, which the witness and the checkers take for a loss. It also needs a timer that races a slow loader. Not built |
| Fence only in the owner's directory | It is exact, but ends the promised takeover on a synchronous replica, on a custom `Disk`, and from an owner of 0.5. Not built |
| Ask many heads of every disk | Each takeover would take ten more rounds, and ten more runs of a bare loader. |
| **Two heads where [a notice](notices.md) shows the owner, and 12 to 48 in a row elsewhere** | Chosen |

A disk that has lacked a head may still fence, since the owner's own directory can seem to lack one when a file goes under a load.

Six boots each beside a `kv` that wrote without pause, with a timeout of 4 s, in a dev build on a crowded machine:

| The boot's disk | Before | After |
|---|---|---|
| `cp -n` every 50 ms | 6 `stale` | 6 `unavailable` |
| `cp -u` every 50 ms | 6 `stale`, of which 1 had fenced the owner | 6 `unavailable`, and no fence |
| `cp -u` every 0.5 s, and the owner falls idle after 2 s | 6 `stale` | 6 boots |
| The owner's directory | 6 boots, in 0.1 to 0.2 s | 6 boots, in 0.1 to 0.3 s |

With `cp -u` in a tight loop, 2 of 6 boots had won by a lucky fence. None does now.

## The guessing goes

The rule above told a synchronous replica from a lagging copy by how it behaved, and then waited for a copy that seemed alive. Five bugs came of that
(H46, H96, J20, J32 and X265), and two could not be fixed: until the fence, a mirror that is about to stop looks like one that will not. It was kept only because a
replica was the one way to outlive a host. Copies now do that, and their stores say by receipt what the boot had to guess.

So a boot fences only on one of three stated grounds: the owner's lock in this directory, two zones' receipts, or the operator's promotion of a standby. `HEADS_OF_A_REPLICA`,
`CopyLag`, the boot's rests and its timing of checks are gone, which halves `takeover.rs`.

| Who notices | Before | Now |
|---|---|---|
| A boot on a synchronous replica of a busy owner | It fenced after 12 to 48 heads. | It ends `unavailable`, unless it is a promoted standby. |
| A boot on a copy that lags | It waited up to its timeout. | It is refused without a wait. |
| A promoted standby whose mirror stalls after its fence | It waited for its timeout. | The same. We first dropped that wait too, which [was a mistake](bugs/Z291-a-promoted-standby-does-not-wait-for-its-mirror.md). |

The tests of mirrors used to allow a boot or a spared owner. Those of a plain boot now demand that it fails and fences nobody, and those of damaged disks run as
promoted standbys, since no other launch could fence there. The simulator's disks now show the owner's lock, so that its boots still fence.
