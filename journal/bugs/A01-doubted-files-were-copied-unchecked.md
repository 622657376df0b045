# Files in doubt were copied unchecked

Status: partly fixed

Found by: the review of release 0.3, by reading.

**How it showed.** The first boot on a fresh copy of a volume failed its sync, and left its marker. The next launch booted
from the cache. The cache dropped the pages, the first write copied zeros in their place, and was acked. The copy was then
`corrupt` and the original `stale`. Both the key-value store and the bare API did this.

**Cause.** The repair trusted a second read, and waited for the first write, which could be days later.

**Fix.** No second read is trusted. The store hashes each file's verified prefix as it replays it. The bare API syncs before
the loader runs, and hashes the files then if they are in doubt. A copy takes a file's name only if it has that hash.
The store also reads each file again after its sync, which shows an error that Linux dropped with the inode. The repair
starts straight after the claim. If it fails, reads go on, and the first write tries again and fails with `io`.

**Tests.** Both modelled disks gain an eviction. `test_no_write_rests_on_a_copy_that_was_evicted_after_its_sync_failed`
evicts at every step of a real launch, and `test_a_launch_that_only_reads_writes_the_files_in_doubt_afresh` covers the
early repair. Both are in `bindings/tests/test_power_cuts.py`, and fail with the library of 0.3.
`a_copy_whose_sync_failed_may_be_evicted_at_any_step_and_the_volume_is_not_lost` does the same on the state machine.

**Cost.** A key-value boot reads its files twice and hashes them twice. A bare boot syncs its files twice, reads them once
more if they are in doubt, and then waits for their repair. A custom `Disk` meets `DiskOp::Repair`, and `DiskOp::Sync` now
carries fingerprints. No stored format changes.

**Not built.** A checkpoint from memory in place of the copies. It would let the store go on after an eviction, but the bare
API has no state in memory, so there would be two repairs. After an eviction the operator copies the volume again.

**What is left.** The bare API's hash covers a file as it was before the loader ran. Bytes that a copy still in progress adds
after that rest on the boot's second sync alone, so a concurrent launch that takes their error could hide it. And bytes that were
evicted before the boot are for the loader to find, as in any damaged copy.
`known_issue_bytes_that_a_copy_adds_during_the_boot_are_repaired_unchecked` in `crates/sdk/tests/bare/repairs.rs` shows the
first. A hash after the loader would be a second read too. Running the loader again whenever a file has grown would let a
cut-off owner's appends keep every successor out, as in F93.
