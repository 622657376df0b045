# A `with` block turned "in doubt" into "not in doubt"

Status: fixed

Found by: a tester of the clients.

**How it showed.** A write in a Python `with` block failed in doubt. The close then failed too, not in doubt, and replaced it.

**Cause.** `__exit__` let the close raise over the block's exception, and the SDK never marked a failed close as in doubt.

**Fix.** The block's exception stays. A close that fails is in doubt if a write that it waited for may land.

**Tests.** `a_close_that_fails_is_in_doubt_if_a_write_before_it_may_land` in `crates/sdk/tests/volume/handles.rs`, and
`test_a_failed_close_does_not_replace_the_error_of_its_block` in `bindings/tests/test_interruptions.py`.

**Cost.** None.
