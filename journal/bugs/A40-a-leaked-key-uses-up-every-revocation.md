# A leaked key used up every place for a revocation, for good

Status: open for moves between filled cells and for their charters. A new key can revoke.

Found by: the review of release 0.3, by reading

**How it showed.** A thief revoked 4,096 invented machines. After the key was retired and the cell recovered,
`order revoke-machine` was still refused.

**Cause.** The list had one bound for all keys, and nothing frees a place.

**Fix.** From level 4 the list has 8,192 places, and a key takes no more than it leaves free (`state/floor_shares.rs`). So
the first key has its 4,096, and a new key has half of what is left, also in a cell that was filled under 0.3. Program
floors follow the same rule. The tool believes this refusal only if the cell lists its own key for that order.

**Test.** `a_new_key_can_revoke_machines_though_a_leaked_one_filled_the_list_at_any_level` in
`crates/mesh/tests/cell/floor_shares.rs`.

**Cost.** A review or a move can carry 72 KiB of revocations, twice as much as before. Limited keys can revoke 3,072.

**A cell that is born full.** A new cell inherits the revocations of all cells, so it was full if two were filled with different machines. From level 6
each unlimited key may add a 64th of the room however full that is, which is 128 revocations. That ends once the cell's own orders have added an eighth more
than the room, which takes 15 keys that each use all they have. The test is `a_new_key_can_revoke_machines_in_a_cell_that_inherited_from_two_filled_ones`.
It costs up to 14 KiB in a charter. Its tester filled three cells with program floors. A fourth took a volume, a floor and a revocation, and was recovered.

**What remains.** The thief's revocations stand, as its floors do. Volumes move only to a cell that has their old cell's, and a filled cell has no room for another's.
`known_issue_a_filled_cell_can_take_on_the_revocations_of_another` shows that. By reading, the lists of many filled cells may also not fit one charter.
Both need a way for the roots to drop a revocation, which is not built.

**Not built.** Letting a recovery drop the revocations of machines that the mesh directory does not know. An old directory
would then drop true ones.

**Also rejected, on paper.** Letting a second key fill the room, as the open test asks. A cell cannot tell that key from a second leaked one, and the honest key after it would have only its reserve.
The test of many keys shows a way round: each new key has a share of its own, and six of them add the other cell's 4,096.

**Nor can a move skip them.** A cell cannot tell an invented machine from a stolen one, so a move that left any revocation behind could serve a volume to a stolen machine. And a thief can fill any room that its key may use.
So only the roots' word can free a place, and that is a new kind of order.
