# Sound data near a damaged block could not be read

Status: fixed
Found by: a tester of mounted programs

**How it showed.** One damaged byte made two files of 200 KB unreadable on a mount. `get_many` and scans failed in the same way in any program.

**Cause.** Both read a whole span of about 80 blocks when they want much of it, and failed if the span's hash did.

**Fix.** If a span fails for any reason but time, its wanted blocks are read singly. That costs nothing on a sound disk.

**What is left.** The kernel reads up to 4 MiB ahead within one file, so reading the sound part of a damaged file can still end a launch. `O_DIRECT` reads exactly what is asked, and the guide says so.
The server could fail a read-ahead, which the kernel would ignore. But a request does not say whether it is one. A wrong guess would hand the program an `EIO` of its host's choosing, which it might take for an absent record.

**Tests.** `a_read_that_ends_just_short_of_damage_succeeds` and `a_scan_that_ends_just_short_of_damage_succeeds`.

**What its tester tried.** With two damaged places in each of 58 segments, 330,000 gets, 303 prefetches and 600 scans gave no wrong answer. A scan failed outside the damage only when it ended exactly at a damaged block's first key.
