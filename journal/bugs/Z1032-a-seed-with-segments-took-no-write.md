# A seed with segments and the manual's space took no write

Status: fixed
Found by: a tester of the fix of [Z933](Z933-a-seed-with-the-manuals-space-took-no-write.md). Release 0.7 has it too.

**How it showed.** 138 MiB in segments were seeded with a space of 159 MiB. The launch shut the old manifest out, and every write was `too_large`.

**Cause.** The seed has no key, so it can only guess what the rule for room will ask. It was the third wrong guess, after Z542 and Z933.

**Fix.** The rule itself now decides. The first launch with copies ends with `bad_request` before it claims, unless the volume could come to write. The seed still guesses, to spare a long copy, and now counts the reserve's fixed part.

**Test.** `a_first_launch_with_copies_and_no_room_leaves_the_old_manifest_working`

**What its tester tried.** Nine honest seeds of 29 to 237 MiB, with values of 20 bytes to 1 MB and the least space that the manual allows, all booted and wrote. Too small a space was refused, for a standby too, after which the old manifest wrote on, and a second seed booted on that later write.
