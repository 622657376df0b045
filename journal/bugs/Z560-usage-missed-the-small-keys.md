# `usage` missed the small keys beside large values

Status: fixed
Found by: the tester of the fixes of SQL, names and the gate

**How it showed.** After 3,000 large values were deleted, it gave 0 keys for 23,000 small ones. The fix of Z351 caused it.

**Cause.** The sample goes by bytes, and misses entries that take under a 64th of the files.

**Fix.** The count of keys is at least the values less the deletions, which is what 0.7 gave.

**Test.** `neither_usage_nor_a_verifier_overlooks_small_values_beside_many_deletions`

**Cost.** None. Small keys can still be undercounted beside both large values and deletions of absent keys.

**What its tester tried.** The first script passes. The count of bytes still misses the small values: 33,000 for 23,000 records of about 27 bytes.
