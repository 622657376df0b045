# Stores believed a retired signing key

Status: fixed
Found by: reading where stores meet floors. On real processes, stores with the floor refused a retired key's launch, and kept nothing of its volume. The other two rules were tested without processes.

**Cause.** A store checked that a manifest's key was once delegated, but knew no signer floor. So a leaked key kept its power over stores after it was retired.

**What it allowed.** With one host, the thief could raise any volume's space or change its group. By reading, three hosts of one zone were enough to
destroy a volume that had not been written under a later key. The thief would sign a later group of those hosts, and a false store that says it holds everything. Honest stores would then give up their copies.

With a hostile node's host too, a launch could have a store read the head from a false cell, which says that the volume is destroyed.

**Fix.** There are three rules.

- A store leaves only on the word of homes that span two zones of every group that it knows.
- A manifest from an older key than the store's own adds no group and no space to a known volume.
- A host tells its store its platform's floor, and the store has no link with a launch below that. This needs no signature, since a host can already destroy its own store.

**The rest.** A store still took such a manifest from a peer for a volume that it did not know, since an idle volume may have no other. Now that manifest is only a hint of where to look, and the host and the head decide.
[The store's design](../../crates/host/store-core/src/design.md#who-is-served) has the rules. The price is that a store reserves no space for an idle volume of an older key. Signing still overfills no group.

**Tests.** `a_store_does_not_leave_on_the_word_of_strangers_alone`, `a_key_older_than_the_stores_own_raises_no_quota_unless_the_mesh_accepts_its_launch`,
`a_store_has_no_link_with_a_launch_below_its_signer_floor`, `a_cell_that_only_an_older_key_pins_is_not_believed` and
`an_older_key_fills_no_empty_store_and_leads_none_astray_though_its_idle_volume_is_mended`
