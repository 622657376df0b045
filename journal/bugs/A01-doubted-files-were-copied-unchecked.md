# Files in doubt were copied unchecked

Status: fixed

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

## A copy that was still being made

That fix left a way to lose a bare volume. The hash covered a file as it was before the loader ran. Bytes that a copy added
after that rested on the boot's second sync alone, whose error another launch could take, or Linux forget.

**Fix.** A boot claims only if nothing wrote to its files from before the first sync until the loader had returned. Otherwise
it goes round again, as after a lost claim. It compares each file's inode, length and change time (`os/stamps.rs`).

- Two writes in one tick of the kernel's clock can leave one time, so the boot first waits until the newest is 20 ms old, or
  2 s on a file system without fractions. It then waits for any write that has begun. In Linux's source, `SEEK_DATA` takes the
  inode's lock on ext4 and Btrfs, and a buffered read does on XFS. On ext4 we also saw the seek wait out a write of 600 MB.
- A write through `mmap` moves the time only when it dirties a clean page. The sync comes after the stamp and cleans every page, so
  it covers the writes that do not show. We saw both on ext4.
- A busy owner replaces its files during that wait, which H37 allows for.
- A log that its maker still has locked is left out. It is no copy, and a cut-off owner's appends must not keep successors
  out (F93).

**Tests.** In `crates/sdk/tests/bare/repairs.rs`, `no_write_rests_on_bytes_that_a_copy_added_during_the_boot_and_the_cache_lost`
has the copy extend a file or fill it in, with and without a marker. It replaces the test of the known issue, which expected
the boot to succeed. `a_copy_that_never_stops_claims_nothing_but_an_owners_appends_keep_no_successor_out` is beside it.

**Cost.** Two more look-ups and one more open for each file, and up to 20 ms if one has just been written. A boot whose files
change in each of its 16 rounds ends `unavailable`, unless they only grow (H36).

**Rejected.** A hash after the loader, since bytes that came over zeros and were lost again leave the same hash. Running every
loader twice, which doubles each boot and still fails a loader that picks a newer file the second time. Giving the loader a
snapshot, which copies the whole volume.

Bytes that were lost before the boot are for the loader to find, as in any damaged copy.
