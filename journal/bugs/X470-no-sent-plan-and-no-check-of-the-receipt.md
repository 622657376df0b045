# A directory without the sent plan went on past its own receipt

Status: fixed

Found by: the tester of the fixes to `recover`. The fix of X43 caused it, and that of X434 missed it.

**How it showed.** One holder's report took the cell on to a successor from old disks, and a retired vault signed.

**Cause.** No plan on file passed for a settled successor.

**Fix.** One rule says what is settled: a whole confirmation, a note that it was chosen, or the reports of most holders.

**Test.** `a_directory_that_lacks_the_plan_heeds_its_receipt_too`, in `crates/cli/tests/cluster/recovery/lost_orders.rs`.
