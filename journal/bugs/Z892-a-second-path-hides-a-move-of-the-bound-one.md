# A second path hides a move of the bound one

Status: fixed, and a stated limit for a program that may not look at the path
Found by: a tester of the fixes of Z885 to Z887. Release 0.7 has it too.

**How it showed.** The machine had a container's directory at two paths. It moved the bound mount away and put a copy there, or swapped the disk beneath it. The program went on acking.

**Cause.** A directory is in place while any of its paths leads to it, and the new disk had an old id.

**Fix.** The swap went with [Z890](Z890-a-mount-id-that-was-used-again-hid-a-new-disk.md). Nothing tells which path a container was given. Watching one path was tried, and it [ended honest programs](Z886-unmounting-an-unused-path-ended-a-program.md).

By [one rule](../directories-in-containers.md), a copy at a path that has lost its mount now counts, if the program may look there. The tester's script passes.

**Test.** `what_can_be_seen_at_a_lost_path_decides_whether_it_is_a_rival`

**What its tester tried.** Thirteen layouts in a lasting container, with an enclave that may read the machine's path and one that may not. The replacements ended the program, unless it had been launched again after one of two paths lost its mount (Z1030); an empty disk over one of two readable paths is no rival, so writes go on until files appear there.
