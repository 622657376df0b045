# A key-value boot ends `io` if a mirror rewrites a log under it

Status: fixed

Found by: the control of H96's script. By reading, it came with the fix of A01.

**How it shows.** `cp -u` ran every 50 ms beside a busy owner. 1 boot of 10 on that copy ended `io`, and the owner went on. Nothing is lost.

**Cause.** `cp` empties a file before it fills it. The boot reads each file again after its sync, and takes a difference for pages that the cache has lost.

**Fix.** If the sync itself succeeded, `Directory` answers `Changed`. The boot drops its state and loads again, as a new launch would. No append succeeds on that sync.

**Test.** `a_boot_looks_again_if_its_copy_starts_a_log_afresh_before_the_sync`, in `crates/sdk/tests/volume/takeovers.rs`.

**Cost.** A mirror that goes on emptying the log after the claim can end the new owner, as it can any other. For that reason this fix was first rejected. But nine boots in ten ran that risk already.

**What its tester tried.** None of 102 boots under a `cp` loop ended `io`, but 17 ended `stale` or `corrupt` (X265).
