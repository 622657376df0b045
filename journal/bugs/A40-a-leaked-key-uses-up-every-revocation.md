# A leaked key used up every place for a revocation, for good

Status: partly fixed (a new cell can be born with no room for a revocation)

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

**What remains.** The thief's revocations stand, as its floors do. A new cell inherits those of all cells, so it is full if
two were filled with different machines, and volumes move only to a cell that has their old cell's. That breaks the manual's word that
a new key always has room. `known_issue_a_new_key_can_revoke_machines_in_a_cell_that_inherited_from_two_filled_ones`, in the same file, founds a cell
with such a list. The order is refused, so no wrong answer is given.

**Not built.** Letting a recovery drop the revocations of machines that the mesh directory does not know. An old directory
would then drop true ones.
