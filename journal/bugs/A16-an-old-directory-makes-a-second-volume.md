# An old mesh directory gave a used name a second, empty volume

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** A limiter was created in a second cell and locked. A copy of the directory from before that cell signed
its name with no flag, and it booted empty. So did a copy that had only missed the signing, with `--new`, though both
cells answered. The manual's `cp -r copy/cells mesh` left a directory in either state, and silenced every warning.

**Cause.** A volume's id comes from its birthplace. `manifest program` believed the directory's count of cells, and took
`--new` on trust.

**First fix, which was not enough.** It only asked. Each cell got a record of the others, the signing key remembered lineages,
and `--new` looked in the cells that answered. That missed a name that had never booted, a cell that was down, two operators at
once, and an old directory with no network. Those checks stay, since they give the earlier and clearer error.
[The merge](A19-the-merge-believed-a-host.md) became a command.

**Fix.** The cells enforce it. From level 4, a cell that has been told it is one of several makes a record only on the order
`Enter`. A claim, a move, a retirement or `set-program` for a volume with no record is refused (`state/births.rs`). So whatever an old
directory signs, with or without a network, boots nothing. That also covers the names that 0.3 created in later cells.

The tool enters a name only if no cell has it under any birthplace, and order numbers make that atomic (`ops/src/births.rs`).
It reads every cell's next number, uses each with an empty entry, looks for the names, and enters them with the numbers that
follow. Any other order in between voids the rest, also one that a host holds back, and the tool starts again. A nonce keeps two
operators from sharing one receipt. A loser leaves no record, so exactly one gets the name.

- `cell install` first enters the registered names that have yet to boot, as far as there is room. `--new` does the same if that
  has not been done.
- A repeat after a crash takes the birthplace of an entry that nothing has claimed.
- `order move`, `retire` and `set-program` enter a volume that lacks a record, with the same search. For a move that needs no room, so
  a full cell can still give away what it refused.
- A directory that has given a cell up now needs `--new` too. A `dev` mesh enters nothing.

**Weighed and not built.**

- *Barring the name in every other cell.* Each cell would hold a record for every name in the mesh, so a second cell would add no
  room, and a full cell would stop all births. Names from 0.3 would need filling in, and two racers could each bar the other.
- *Entering first and looking afterwards.* The loser of a race leaves a record on which an old manifest boots.
- *A kind of order of its own.* Kinds are in delegations, which older releases must read. *Letting every limited key enter* would let a
  key that "gives no order" use up order numbers.

**A cell's record is a program floor of 0**, named after the other cell's lineage. A new order would be tidier, but needs
a level, a new signed reply and a place in each snapshot, and does nothing for a cell of 0.2 or 0.3. A floor of 0 shuts
nothing out, is in every signed review and outlives recoveries. A tombstone under a reserved name would have counted as a
volume, and could not have named the cell. The word that a cell takes only entered volumes is such a floor too.

**Tests.** `recovery/copies/births.rs` and `second_cell.rs` in the cluster tests, `crates/mesh/tests/cell/births.rs`, and the
simulator's `cells_that_create_only_entered_volumes_keep_every_promise`. The search across cells is not in the simulator; one test
holds an entry back while another operator takes the name.

**Cost.** In a mesh of several cells:

- A new name needs every cell to answer at level 4. A mesh of one cell still signs with no network.
- It uses one order number in each cell and one more for each 512 names, and a record from its signing on. A full cell refuses at
  signing.
- A limited key needs `--order set-program` to create volumes. The tools of 0.3 can create none.
- A manifest that has never booted, and that the directory of `cell install` lacked, must be signed again with `--new`.
- The protocol has a new order and a new answer. A program built with 0.3 cannot read that answer, and ends `unavailable`.
- A cell that is given up needs a `gone-` file.

A name goes with its cell's records. So it is new again if a recovery accepts their loss. A cell that is given up is
[H10](H10-a-name-that-was-lost-with-its-cell.md).
