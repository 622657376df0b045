# A cut copy of `sealed_file` took the volume

Status: fixed

Found by: the review of release 0.3, by reading.

**How it showed.** A copy with a whole index and a cut file of blocks booted, and had a write acked. It was then `corrupt`
to read, and the true disk was `stale`.

**Cause.** The example's loader checked only that each file existed.

**Fix.** It checks the hash of every block before the claim, and the manual makes that a rule for every loader.

**Test.** `a_damaged_copy_of_a_sealed_file_cannot_take_the_volume_from_the_true_disk` in
`crates/cli/tests/cluster/examples.rs`.

**Cost.** Each launch of the example reads the whole file.

**Rejected.** Checking only the lengths, which passes a copy that has its length and holds zeros.
