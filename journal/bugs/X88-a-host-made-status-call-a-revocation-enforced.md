# A host made `status` call a revocation enforced

Status: fixed
Found by: the tester of the fixes for several cells

**How it showed.** The leader's host added a pending revocation to its unsigned view, and lowered the level to 5. `status` gave no warning.

**Cause.** The fix of T70 skipped its check by that level.

**Fix.** Below level 6, floors count only in a signed review.

**Test.** `no_host_hides_that_a_revocation_is_only_pending`, in `crates/cli/tests/cluster/placement/late_changes.rs`.

**Cost.** One commit for each `status`, in an older cell that has floors.

**What the tester of the last fix tried.** The first scripts pass, and reading the changes showed no other way.
