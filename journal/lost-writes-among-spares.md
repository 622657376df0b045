# Noticing lost writes in a group of six

## The problem

A recovery from old logs can lose writes, and only the stores' files then prove it. A boot needed receipts from two zones. With three stores, those include one of the two that took any write.
With six they need not: the homes could have the proof and be away, while two spares vouched for the older state. [The first fix](bugs/Z140-spares-undid-a-freeze.md) made a spare wait for its home, but only if that could be reached.

## The options

[The model](../lab/models/tests/copies/lost_writes.rs) tries all 46,656 cases of what six stores hold, and which of them answer. A loss must be noticed if two zones have its proof. A boot must go on if only one zone is dark or lies.

| Beside receipts from two zones, the boot needs | Cases that hide a loss | Cases in which one zone stops a boot |
|---|---|---|
| Nothing | 4,288 | 0 |
| No proof heard from those zones, which was the first fix | 1,928 | 0 |
| The receipts to be the homes' | 1,280 | 0 |
| Any four stores with no proof | 480 | 0 |
| Every store | 0 | 384 |
| **Every store of two zones, with no proof** | 0 | 0 |

Our first guess was the homes. But a write can be acked by a spare and a home, while another home is down and the third lags.

## When the rule applies

At every boot it would stop takeovers whenever two zones each lacked one host, which spares exist to survive. So it applies only to a head that a recovery may have put back. Two signs show that, and each covers a gap in the other.

- **The head's counter is of an earlier generation than its cell.** That includes a record that was lost whole, and one that was sent again with its old owner.
- **The head has no owner, and this boot has not seen it with one.** That includes a volume that has moved since its recovery. A boot that has fenced the owner itself is exempt, or it could fence and then be unable to claim.

The first claim ends both. So whatever else makes that claim, such as an owner that carries on, must ask the same of the stores.

## What is left

A zone that has lost its files, or whose host has been replaced, answers with no proof. If the third zone has just the older state, the loss goes unnoticed. We first wrote that this needs the zone with the proof to be away.
Writing its test showed otherwise: one frozen zone stops no boot, so its only trace is an alert.

| A further rule | Verdict |
|---|---|
| The boot needs every store | A recovery often follows the loss of a zone. |
| One frozen store stops the boot | Any hostile host could then keep a volume down after each recovery. |
| The boot fetches a frozen store's proof, and checks it with the key | It cannot be forged, and [has since been built](proof-from-one-zone.md). The boot waits two seconds for the third zone, so one that is away still hides the loss. |
| A store that has mended since the recovery is no witness | A spare cannot tell a wiped disk from a volume that it never had, and an old disk passes in any case. |
