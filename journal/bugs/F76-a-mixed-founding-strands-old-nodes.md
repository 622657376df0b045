# A founding by two releases stranded the older nodes

Status: fixed

Found by: a lead from testers, confirmed by reading

**How it showed.** If a node of this release started the cell, it started at level 4. Founders of 0.3 could not read it, and
if they were most, it never opened.

**Cause.** The first state took the starting node's own level, and an offer does not say what its node reads.

**Fix.** A new cell starts at level 3, and rises as any cell does, once every member has said that it reads more. Nodes of
0.2 still cannot found a cell with later ones, as in 0.3: starting lower would leave a cell with an absent founder without
the protections of level 3.

**Tests.** `a_cell_that_two_releases_found_opens_with_every_founder` in `crates/mesh/tests/cell/activation.rs`.

**Cost.** One more entry at a founding. A founder that dies at once holds the cell at level 3 until it is replaced.
