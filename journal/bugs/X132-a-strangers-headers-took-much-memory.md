# A stranger's head of empty headers took 25 times its size in memory

Status: fixed

Found by: the second tester of the fixes to boots and services. The fix of W76 caused it, and no release has it.

**How it showed.** 500 strangers raised the memory by over 200 MiB.

**Cause.** Anybody could send 4,096 headers.

**Fix.** Strangers may send 100.

**Test.** `a_bad_slow_or_huge_request_is_told_why_and_costs_no_attempt` in `crates/cli/tests/cluster/https/refusals.rs`.

**Named callers** are promised 16 KiB of headers, however many. Theirs are now packed into one buffer while the body is awaited, at the cost of one more copy.
`a_callers_empty_headers_take_little_memory_while_its_body_is_awaited` shows it.
