# A key-value boot on a lagging copy fenced its owner, and then gave up

Status: fixed

Found by: the independent check of the promises. Release 0.3 has it.

**How it showed.** A whole copy followed a busy owner about 1.2 s behind. A boot on it fenced the owner and ended `unavailable`, whatever its timeout.
No instance was left until another boot. No data was lost.

**Cause.** A boot has 16 attempts to see the copy pass the first head. After the fence the copy needs as long again to reach the last head, and only 8 were left.

**Fix.** After its fence, a boot gets those 8 attempts afresh whenever the disk has grown. The head stands still, so that ends. It does not apply once a rival
has claimed, since the head then moves again.

**Test.** `a_claimant_that_fences_waits_for_its_copy_however_far_that_lags`, in `crates/sdk/tests/volume/takeovers.rs`.

**Cost.** Such a boot lasts as long as its copy takes to catch up.

**Rejected.** Starting the count again at the fence. A copy that slows down after the fence would still run it out.
