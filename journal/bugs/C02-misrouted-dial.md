# One second of misrouting closed the cell

Status: fixed
Found by: the review of release 0.3, by reading

**How it showed.** For 1 s each node's dials were delivered to itself. 20 s after the network was mended the cell was
closed, with three live voters and no dial made.

**Cause.** A dialler that reached its own node ended for the life of the launch.

**Fix.** It is a failed dial like any other, and is tried again.

**Test.** `a_dial_that_is_misrouted_to_the_node_itself_is_tried_again` in `crates/node/src/peers/tests.rs`. In the first
case the cell now resumes 0.07 s after the mend.

**Cost.** A config that lists a node's own address among its peers costs a handshake at each retry, and one warning.
