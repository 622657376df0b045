# A `seekdir` deadlocks the whole mount

Status: fixed
Found by: a tester of the mount's fixes

**How it shows.** A program read past the first 512 names of a directory and went back with `seekdir`, while another thread made files. Every file call then hung. It came with the fix of Z468.

**Cause.** A temporary view held the read lock of the staged changes while `place` took it again for `..`. A writer that arrived in between blocked the second read for ever.

**Fix.** Since [Z1051](Z1051-a-listing-never-ends.md), only `walk` reads names, and it drops its view before it hands them on. No other call in the crate takes a second view while it holds one.

**Test.** `a_listing_goes_back_to_its_first_page_beside_a_writer`.

**Cost.** None.

**What its tester tried.** Repeated seeks, also back to the first page, beside two threads that made, renamed, removed and synced files, never hung.
