# `order retire` said that nothing was done, after destroying 512 volumes

Status: fixed

Found by: a tester of the fixes to orders

**How it showed.** The second order of one command was refused, and its error was all that the operator saw.

**Cause.** `orders::give` dropped the accepted orders when a later step failed.

**Fix.** Every such error first lists the accepted orders, with their volumes' names.

**Tests.** `a_command_that_fails_halfway_says_which_volumes_it_has_destroyed` in
`crates/cli/tests/cluster/recovery/orders.rs`.

**Cost.** The error is long if the volumes are many.
