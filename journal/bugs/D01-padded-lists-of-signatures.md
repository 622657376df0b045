# One host stopped boots, recoveries, orders and moves by padding a list of signatures

Status: fixed

Found by: the review of release 0.3, by reading, and then on real processes.

**How it showed.** A host added junk signatures to a statement, which still verified. A padded activation fitted no
welcome, so no program booted after a recovery. A padded offer made the plan too long to send. A padded charter made every
reply of its node too long. A padded order got a sound move refused. A padded import stopped every later move out of the cell.

**Cause.** No signature covers the list, nothing bounded it, and the caller's copy was kept and passed on.

**Fix.** `Signed::trim` keeps one good signature for each expected key. It is called wherever a statement comes in or
is kept: admin requests at every node, a verified charter, a manifest before the platform signs it, offers, reports, parts
of logs and the replies that the tools store. Nothing inside a signed body is touched, and nothing when an entry is applied.

- What 0.3 stored still works. An activation is trimmed when it is shown, and a batch before it is signed. From level 4 a
  move no longer copies the stored certificate of the highest generation: the sender adds it, trimmed.
- A replayed activation or order is answered after an empty entry, and a replayed import with none.
- A host has two other ways to lengthen its node's offer: a padded manifest on a platform of 0.3, and invented file names
  of later identities. Such an offer is refused, which names its seat.
- A plan that would not fit one message is refused before anybody signs, and names the seat with the longest offer.
- The tools put fewer than 512 volumes in an order if a name is over 96 bytes, so that a move fits beside the fullest floors.

**Tests.** `crates/mesh/tests/cell/moves/padding.rs` pads each kind of request, a charter, and stored entries.
`crates/protocol/tests/protocol/sizes.rs` fills every collection to its limit, and checks every message that carries one. The
four scripts that first showed it now pass.

**Cost.** One more check of each signature of an order, which the cache mostly answers. A cell that has stored a padded
import can move volumes out only once it is at level 4, which breaks P39 until then.
`known_issue_below_level_4_a_stored_padded_import_stops_no_move_out_of_the_cell` shows it.

**The fullest plan.** With 16 seats, the longest zone names and the fullest floors, a plan had room for about two logs on
each disk, and not for the 16 that a node may offer. Those offers take 553 KB, against a limit of 256 KiB. A node that is no member now takes a request of 1 MiB.
A member answers one over the old limit as busy, and the bound on all links' buffers is as it was. An install in parts was rejected, since a node would have to
keep parts that nobody has signed. A recovery node of 0.5 still has the old limit.

**What remains.** An order whose number is
still ahead is logged again at each replay; only a signing key can make one.

**Not built.** A limit in the decoder, or in `count_signers`: what 0.3 has stored would no longer verify. Cutting an
offer's list of later identities short: it could hide the one that served.

**Since 0.5.** [No node or tool runs with a cell below level 4](../oldest-release.md), so the open part and its test are gone. It is a hazard of the upgrade to 0.4.

`the_fullest_plan_fits_with_the_most_logs_on_each_disk`, in `crates/protocol/tests/protocol/sizes.rs`, is the test of the fullest plan.

**What its tester tried.** A cell of 16 seats with the longest zone names and 16 logs on every disk was recovered with its last write. The build before the fix refuses that plan as too long. Full floors were not added.
