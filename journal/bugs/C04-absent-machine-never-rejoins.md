# A machine that was absent from a recovery never rejoined

Status: fixed
Found by: the review of release 0.3, by reading

**How it showed.** The machine booted while the holders signed, so its node started under the old charter. It stayed
there after the new charter was published.

**Cause.** The supervisor launched again only after an exit.

**Fix.** It now ends a node that never joined, once the directory's charter follows the one that was there at the launch.
A recovery node is kept if the new charter names it, or if it has been given any charter.

**Test.** `a_machine_that_was_absent_from_a_recovery_rejoins_once_it_has_the_new_charter` in
`crates/cli/tests/cluster/recovery/seats.rs`, with a joiner and with a recovery node.

**Cost.** None.
