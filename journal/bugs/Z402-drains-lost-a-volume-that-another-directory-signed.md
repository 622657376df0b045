# Drains lost a volume that another directory had signed

Status: fixed
Found by: a tester of the operator's tools

**How it showed.** A second mesh directory signed a volume, and the first replaced the group's three hosts. Every check passed, and the boot then ended `missing`.

**Cause.** All four commands started from this directory's register, and none asked a store what it keeps.

**Fix.** [One survey](../one-survey.md) lists the stores' volumes. One that the register lacks and a cell calls live fails the command, and so does one whose head names
this group though it was signed here for another.

**Test.** `every_check_fails_until_a_volume_that_another_directory_signed_is_merged_in`

**Cost.** A workstation must merge before it drains or reboots hosts that keep another directory's volumes.

**What its tester tried.** A volume of another directory failed `stores outdated` even with two zones down, and was listed after the merge. With every store down it cannot be seen, and `stores plan` then goes ahead.
