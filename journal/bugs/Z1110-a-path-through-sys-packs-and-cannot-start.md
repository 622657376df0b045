# A program that is named through `/sys/..` packs and cannot start

Status: fixed
Found by: a tester of the fix of Z469

**How it shows.** A program whose path passed through `/sys/..` was packed, and its launch could not find it.

**Cause.** The pack left out passed folders under `/dev`, `/proc` and `/sys`, as if the enclosure had them all. It has no `/sys`, and no folder such as `/dev/pts`.

**Fix.** Those are packed as empty folders, like any other that a path leaves by `..`.

**Test.** `a_program_that_is_named_through_a_folder_of_the_kernel_is_found_in_its_pack`.

**Cost.** None.

**What its tester tried.** Programs named through `..` from `/sys`, `/sys/kernel`, `/sys/class/net`, `/dev`, `/dev/pts`, `/dev/shm`, `/proc`, `/proc/sys` and `/tmp` all start. A path through the link `/proc/self` or `/dev/fd` still packs and fails at launch with `io`, as in 0.7.
