# With a host gone in each zone, a recovered volume could never boot

Status: fixed
Found by: a tester of the core

**How it showed.** A volume's three spares were gone for good, and a recovery lost nothing. Three whole copies never booted again. One replacement did not help, and `stores plan` refused a second.

**Cause.** The first boot after a recovery needs every store of two zones. A replacement makes one zone whole, and the next needs a boot.

**Fix.** The operator's signed word is `order revoke-machine`. Stores already hear of that from the cell, and now tell each boot which members are revoked. Once every other member of the group is content, a member that two zones call revoked counts as content too, as its empty replacement would.
The boot's error and the refusal of `stores plan` name that order.

**Why it is safe.** No recovery can lose an order, so any write that it loses came after the revocations before it. Such a write [rests on two zones' stores that are not revoked](Z412-a-revoked-host-read-volumes-and-its-receipts-counted.md), and the boot hears all of those.
A revocation after the recovery gives up that host's proof, just as a replacement does. One zone's word excuses nobody, and a revoked store that shows a true proof still stops the boot.

| Weighed and not built | Why not |
|---|---|
| A manifest lists the gone members | Nodes and platforms of release 0.7 could not read it, and every program would have to be signed and restarted. |
| `stores plan` changes a second zone | The old manifest could then get a write acked by two dropped hosts. |
| A host that the config lacks counts as gone | Nobody signs that, and a directory that is out of date would say it too. |
| A revoked member always counts as content | A host in the third zone may have the proof that the revoked one had, so the boot waits for it. |

**Test.** `with_a_host_gone_in_each_zone_an_owner_carries_on_once_all_three_are_revoked`, `only_revoked_members_are_excused_and_only_once_all_others_are_content`, and on real processes
`a_volume_with_a_host_gone_in_each_zone_boots_after_a_recovery_once_those_are_revoked`.

**Cost.** One byte in a store's news. The program, and stores in two zones, must be of this release. `stores safe-to-stop` does not count on the rule, so it errs towards refusing.
