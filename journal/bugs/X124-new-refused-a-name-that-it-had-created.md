# `--new` refused a name that it had itself created

Status: fixed, and its mechanism and test have since given way to [request ids](../request-ids.md)
Found by: the second tester of the fixes for several cells

**How it showed.** Two jobs in one directory entered batches that shared a name. The slower one's own name was then called not new, for good.

**Cause.** The fix of N03 had the cell remember only entries that found every name free.

**Fix.** It remembers which names each entry created.

**Test.** `two_jobs_in_one_directory_may_share_a_name`, in `crates/cli/tests/cluster/recovery/copies/births.rs`.

**Cost.** One bit for each name.
