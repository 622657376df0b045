# A key-value boot ends `io` if a mirror rewrites a log under it

Status: open

Found by: the control of H96's script. By reading, it came with the fix of A01.

**How it shows.** `cp -u` ran every 50 ms beside a busy owner. 1 boot of 10 on that copy ended `io`, and the owner went on. Nothing is lost.

**Cause.** `cp` empties a file before it fills it. The boot reads each file again after its sync, and takes a difference for pages that the cache has lost.

**Test.** `known_issue_a_boot_looks_again_if_its_copy_starts_a_log_afresh_before_the_sync`, in `crates/sdk/tests/volume/takeovers.rs`, is expected to fail.

**Tried.** A boot no longer syncs for a claim that is sure to lose (H46), which leaves fewer chances.

**Not tried.** Going round again after that error. A custom `Disk` would then see a second sync from a launch whose first had failed, which it has been told cannot happen.
A new reply from `Directory` alone would avoid that. It was rejected too: such a mirror goes on emptying the log after the claim, so the boot would end the owner and could
then fail its first write, where now it fails with the owner unharmed.
