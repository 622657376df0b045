# An abandoned founding could be finished beside the cell that serves

Status: fixed, with a limit (a quorum of the holders that has lost its records)

Found by: the review of release 0.3, by reading

**How it showed.** A founding was signed and abandoned, and its hosts kept its nodes alive. The cell was founded again from
another copy of the directory. Later the first copy ran `cell install` and `manifest program`, and a locked limiter
booted empty in the same lineage.

**Cause.** A founding needs one round of signatures, and no confirmation. The signing key's memory refused only a
predecessor of what it knew, and `cell install` asked nobody.

**First fix.** `cell install` of a founding, and `manifest program`, refuse if the key remembers an identity of that
lineage which is not in one line with this one, or if such an identity answers at any seat. That left another copy of the
key, with every host hiding the cell. Such a laptop sees exactly what it would see had the second founding never happened,
so only a word from the holders, after the cell has opened, can tell it.

**Fix.** `root enrol` is that word, and the manual already had it between `cell install` and the first manifest. It leaves
a note in the mesh directory. The tools sign no manifest for a founding, and move no volume to it, until a quorum of notes is
there. The quorum is a recovery's, a majority at least, since a threshold of 1 in 3 has no overlap. A holder refuses:

- if it has enrolled with another founding of the lineage;
- if the last that it signed is another, and under 0.3, which may have put that to use with no word;
- if its record neither began with the key, nor shows that it signed a founding of the cell;
- if it knows a cell of the mesh that the directory lacks, which is how a twin shows if the cell was defined anew.

Enrolling takes no secret. So `root sign` notes where the signer's record is, and `cell install` enrols those whose records
are still there. A script with all its keys on one machine therefore needs no new step, and is as safe.

`cell install` marks a founding as waiting before it sends it, whichever release signed it. With no mark, a founding counts
as an earlier release's only on evidence: its activation's receipt, a charter of 0.1, or volumes in the register. A merge
marks every founding that it takes from a host, which could have removed the mark.

**Tests.** `recovery/copies/second_founding.rs`, and `a_founding_that_0_3_only_signed_needs_the_holders_and_one_that_it_finished_does_not`.
In the model, `only_one_founding_gets_volumes_whatever_the_threshold`, which forks if a holder vouches twice, or if the
threshold is taken for the quorum.

**Cost.** Holders who sign elsewhere must enrol before the first manifest, and their notes must reach the workstation. A cell
that is scrapped and defined anew needs its `gone-` file before `cell install`. A directory that takes a never-recovered
cell from a host's copy needs a trusted merge, or the holders, too. There are four new files, and no change to a record's
format or to the protocol. `cell install` waits up to a second for a silent seat. If an activation was attempted and the directory
that knew of it is lost, the same key founds those rules again only once its memory of them is deleted.

**What it rests on.** Today's tools, since those of 0.3 make no check. And the records: a holder who has lost its
record, or starts a second, can sign the twin anew and then enrol. If all have enrolled, a twin takes a quorum of those.
Either gives two cells that serve, against P29. Every founding shows the second to its signers, and so does `root enrol`, as
`holders_who_have_lost_their_records_are_told_what_they_vouch_for` checks. No fix reaches them. The old tools are released, and holders with no record, whose hosts hide the cell, see what they would see with no second founding.

**What the first versions got wrong.** Testers found each.

- A missing record passed for an empty one, so the public keys alone enrolled a twin. Every key now notes a founding that it signs,
  in the field for its last plan. `public_keys_alone_enrol_no_twin_and_a_holder_without_a_record_signs_first` shows it.
- A holder refused whenever it had last signed another founding, even an earlier one, and a retry with other signers could never
  get its quorum. That is now so only for a signature under 0.3, and `cell install` keeps the proposal for late signers.
  `holders_who_signed_only_an_abandoned_founding_enrol_with_the_retry` shows it.
- A founding that today's tools had noted hid a later one that 0.3 signed, so true records enrolled the abandoned one. The note now
  counts only if it is of the founding that the record covers. `an_abandoned_founding_gets_no_volume_though_no_record_is_at_hand`
  shows it. For an outside signer, or a key of 0.2, release 0.3 records nothing, so only an enrolment tells of such a founding.

**Rejected.**

- A recovery's confirmation, enforced by the nodes. It is a second round with the secret keys, `cell install` would exit 6
  in every script, and nodes of 0.3 would not enforce it. Whoever has the signing key can sign any manifest anyway.
- A holder that refuses a second founding, so that the cell is defined anew. The first can still be finished, as another
  lineage. It also ends the documented retry after a node's restart.
- A nonce in the lineage. Node manifests name the lineage before any offer is made.
- An expiry for the proposal. It only narrows the window.
- The mark inside the charter. Nodes of 0.2 could not read it, and a founding that 0.3 signed would lack it.

**Since 0.5.** The tools of 0.3 [may no longer be used](../oldest-release.md). Lost records are a limit that the threat model states.
`limit_holders_who_have_lost_their_records_can_put_a_second_founding_to_use` shows it.
