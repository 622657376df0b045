# The checker excused refusals that no later write explains

Status: fixed

Found by: the tester of the fix for [Y90](Y90-the-checker-blamed-a-boot-that-had-claimed.md), which caused it. No release had it.

**How it showed.** A boot that fenced the owner and ended `missing` was excused by a later owner's write. So was a `stale` one by a write that was refused.

**Cause.** The excuse looked neither at the refusal nor at the write's outcome.

**Fix.** A refused write excuses nothing. Nothing excuses `missing` if a write had been acked before the boot began.

**Test.** `a_boot_may_have_claimed_before_a_later_owners_write_made_its_disk_old`, in `lab/check/tests/histories/doctored.rs`.

**Cost.** None. `corrupt` stays excused, since a disk may be damaged only in what the later head needs.
