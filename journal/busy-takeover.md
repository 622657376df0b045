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

In `crates/sdk/tests/volume/takeovers.rs` the owner has a write acked between any two steps of the claimant, so every plain claim loses. Claimants in the same directory, or on a copy that lags by up to 25 steps, must win with
every acked write. Copies that stop, or that lack a file, must be refused with the owner unharmed. `crates/cli/tests/cluster/takeovers.rs` does the same with real processes.
