# While no checkpoint fitted, a deletion still failed if it named an absent key or left a tombstone

Status: fixed

Found by: the second tester of the fixes to boots and services. It is what L80's fix had left.

**How it showed.** A transaction that freed 39 MiB failed with `io` in every launch.

**Cause.** Each entry had to delete a key that exists.

**Fix.** The write as a whole must shrink the state by as much as it adds to the log. A tombstone that is nearly as long as what it replaces does not, and remains part of L80.

**Test.** `keys_can_be_deleted_while_no_checkpoint_fits` in `crates/sdk/tests/volume/space.rs`.

**Cost.** None.

**What its tester tried.** Its script, which passes.
