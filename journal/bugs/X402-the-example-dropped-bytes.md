# The example `sealed_file` dropped bytes at a write that ended within a block

Status: fixed

Found by: a tester of the manual's examples. It is in release 0.5.

**How it showed.** After 5 bytes were written over 3 MiB, the file had 2 MiB and 5 bytes.

**Cause.** A short block took a whole one's place in the index.

**Fix.** The rest of the old block is kept. A write that would begin past a short block is refused, since its bytes would land too early.

**Test.** `a_short_write_to_a_sealed_file_moves_and_drops_no_other_byte` in `crates/cli/tests/cluster/examples.rs`.

**Cost.** Such a write reads one block.
