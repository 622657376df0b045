# A voter could be stopped though only it had links to a majority

Status: fixed

Found by: a tester of the core

**How it showed.** The link between the two followers of three was cut. The leader passed `/readyz`, said that the cell
could lose a voter, and got a permit. Its restart closed the cell until the link was mended.

**Cause.** A node counted the voters that it heard itself, and not their reports of each other.

**Fix.** The margin is the most voters that can stop, whichever they are, and leave one with links to a majority
(`state/margins.rs`). Reports count a link that has been poor for a second. A permit needs the full margin, by the latest
reports, and a revocation a linked majority on other machines. A host that cuts its own links costs no more than one that stops.

**Tests.** `the_only_voter_with_links_to_a_majority_is_not_taken_away_or_called_spare` and
`cut_links_lower_the_margin_only_as_far_as_they_must`, in `crates/mesh/tests/cell/voter_stops.rs`.

**Cost.** Three voters with one cut link grant no permit. A link takes about 130 ms to look poor, and a cell with a node of
0.2 has no reports.
