# After a backup by hard links, a write ended an owner that had no descriptor to spare

Status: fixed

Found by: the tester of the fixes to boots and verifiers. The fix of K108 caused it, and no release has it.

**How it showed.** The write failed with "Too many open files".

**Cause.** The check of a changed file listed the directory, and opened the file again.

**Fix.** It uses the descriptor that it holds, and goes without a marker if it can make none.

**Test.** `an_append_needs_no_descriptor_even_after_a_backup_by_hard_links` in `crates/sdk/tests/descriptors.rs`.

**Cost.** If that very sync fails too, the next launch is not warned.

**What its tester tried.** Their scripts pass. No variation was run.
