# An abandoned founding could be finished beside the cell that serves

Status: partly fixed

Found by: the review of release 0.3, by reading

**How it showed.** A founding was signed and abandoned, and its hosts kept its nodes alive. The cell was founded again from
another copy of the directory. Later the first copy ran `cell install` and `manifest program`, and a locked limiter
booted empty in the same lineage.

**Cause.** A founding needs one round of signatures, and no confirmation. The signing key's memory refused only a
predecessor of what it knew, and `cell install` asked nobody.

**Fix.** `cell install` of a founding, and `manifest program`, refuse if the key remembers an identity of that lineage which
is not in one line with this one, of any generation. Both also challenge every seat, and refuse if such an identity
answers, so one honest host is enough on a second laptop. A holder is warned when it signs a second founding. One that
has enrolled with either founding refuses to enrol with the other, and `config merge` refuses to join the two.

**Test.** `an_abandoned_founding_is_not_finished_if_the_key_or_one_seat_knows_better`.

**Cost.** `cell install` waits up to a second for a silent seat. If an activation was attempted and the directory that
knew of it is lost, the same key founds those rules again only once its memory of them is deleted.

**Still open.** Another copy of the key, and every host hides the cell that serves. That laptop then sees exactly what it
would see had the second founding never happened, so no check there can refuse one and allow the other. The test is
`known_issue_an_abandoned_founding_is_finished_by_another_key_if_every_host_hides_the_other`.

**What does not close it.**

- A holder that refuses a second founding, so that the cell is defined anew. The first can still be finished, as another
  lineage, and the name boots empty there all the same. It also ends the documented retry after a node's restart.
- A nonce in the lineage. Node manifests name the lineage before any offer is made.
- An expiry for the proposal. It only narrows the window.

Only a word from the holders after the cell has opened closes it, as a recovery's confirmation does. That adds a second
round of signatures to every founding, and breaks every script that founds a cell as the manual says. It was not built.
