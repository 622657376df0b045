# A limited key's program could pin nodes to one core

Status: fixed
Found by: a tester of the fixes to the node and the platform

**Cause.** The filter of A32 allowed `sched_setaffinity` for any process of the same user.

**Fix.** It is allowed only for the calling thread. The tables of media types, protocols and services became readable too.

**Test.** The way `cores` in `crates/platform/tests/hostile_host/escapes.rs`.

**Cost.** It brought [H16](H16-a-confined-thread-cannot-pin-itself.md).
