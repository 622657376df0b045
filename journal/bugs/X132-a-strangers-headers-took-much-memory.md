# A stranger's head of empty headers took 25 times its size in memory

Status: fixed for strangers. The same heads from named callers take as much as before.

Found by: the second tester of the fixes to boots and services. The fix of W76 caused it, and no release has it.

**How it showed.** 500 strangers raised the memory by over 200 MiB.

**Cause.** Anybody could send 4,096 headers.

**Fix.** Strangers may send 100.

**Test.** `a_bad_slow_or_huge_request_is_told_why_and_costs_no_attempt` in `crates/cli/tests/cluster/https/refusals.rs`.

**Cost.** None. A named caller's head can still take 400 kB, which is less than its body may.
