# A lost order's receipt kept the successor's out of a merge

Status: fixed
Found by: the tester of the fixes to recovery

**How it showed.** A recovery lost order 1, and the successor's order 1 retired a volume. A colleague who had the lost order's receipt merged, and later recovered from old disks. The volume was back.

**Cause.** The fix of X43 passed over the lost receipt, but the merge compared numbers alone, and replaced no file.

**Fix.** The merge ranks receipts by generation and then number, and replaces the file. It says that a recovery lost the order. `order submit` looks at every receipt to see whether a number is used.
The same commit had let damage to a file that only `--trust` takes stop any merge. It now stops only a trusted one.

**Tests.** `nor_does_it_keep_out_the_successors_receipt_of_the_same_number` and `damage_to_what_only_trust_takes_stops_no_other_merge`, in `crates/cli/tests/cluster/recovery/copies/merges.rs`.

**Cost.** The lost order's receipt is overwritten.
