# A bare log with large pages was overwritten unseen

Status: fixed

Found by: a tester of the fixes to the SDK.

**How it showed.** A log was filled with zeros, and each record was padded to 8 KiB. A backup was copied over it, the next
append was acked, and then no disk booted.

**Cause.** The fix of F06 took the first 4,096 zeros for the end of the data, so it only ever compared the first record.

**Fix.** The search goes backwards from the file's end to the last known data, and skips holes.

**Test.** `an_overwritten_log_is_noticed_however_far_apart_its_records_are` in `crates/sdk/tests/bare/writes.rs`.

**Cost.** Each sync reads all the written zeros that are left in the logs that it includes. From the cache, `dd` reads 32 MiB
in 13 to 27 ms on a loaded machine. A loader's `open` reads a file's zeros once. Holes cost nothing.
Room from `fallocate` cost as much once something had read it: see G33.

**Rejected.** A longer run of zeros, which a larger page defeats. The program's file position, which `pwrite` does not move.
Searching forwards to the first new byte, which falls behind when one append has several pages.
