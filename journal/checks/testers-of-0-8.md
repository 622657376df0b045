# What the testers of 0.8 found

Every tester was a model that had written none of what it tested, and showed each find on real processes. [The bugs' files](../bugs/README.md) say what each tried.

| Set | Testers | Their subject | Found | Brought by a fix |
|---|---|---|---|---|
| First | 3 | Release 0.7 | 14: Z500, Z520 to Z525, Z540 to Z546 | none |
| Second | 7 | The first fixes | 45: Z560 to Z565, Z570 to Z577, Z580 to Z587, Z590 to Z595, Z600 to Z605, Z610 to Z614, Z620 to Z625 | about 23 |
| Third | 3 | The fixes of those | 6: Z630 to Z632, Z640, Z650, Z651 | 4 |
| Fourth | 1 | The fixes of Z631 and Z650 | 2: Z660, Z661 | 2 |

The rest of the later finds were old bugs by another route. The last two sets had 5 to 15 minutes each, on a crowded machine, so their lower counts prove little.
Two fixes were undone, since they brought worse than they mended: those of Z380 and Z427.

## The second reading of changed tests

Each tester of a fix also read the existing tests that it had changed. All were as strict as before, or had lost their subject, but for these.

| Test | What was weaker | Now |
|---|---|---|
| `no_merge_makes_a_second_copy_of_what_a_long_read_holds` | Its bound at rest went from 1.4 times the data on one seed to 1.55 on five. Two of the five rest at 1.5. Nobody has confirmed its fixer's word that 0.7 did the same on other seeds. | The bound of 1.4 stands as the expected failure `known_issue_a_volume_shrinks_after_every_long_read`. |
| The runbook for a lost disk, and a retired volume's files | The first wrote nothing during the mending, and the second allowed any plain file. | Both are strict again. |
| The limiter on a full volume | It left out a second lockout. | That is back. |
| `an_idle_owner_heals_with_no_call` | It asserts that the owner is not healing, where it asserted that the owner wants no tick. | It is unchanged. |
| The expected failures of Z380 and Z427 | They also pass where a mount is not possible. | They are unchanged. |
| The recorded check's driver | It launches a volume again whenever the count says so, which hides Z630. | It is unchanged. |

## Two tests that were wrong

- Seed 1698 of the simulator's spills said that a boot with a refused disk had fenced an owner. That boot's last look at the disk was at 318.1 ms, the damage came at 319.3,
  and its fence landed at 324.7. No boot can prevent that, and the judge already excused it for segments. It now does for logs and checkpoints too, only if the disk was sound at every operation before the fence,
  and the boot then read a damaged file and ended with `corrupt`. A second reader asked for those last two conditions. It also asked why that boot's last look only listed the files before it refused, which nobody has followed up.
- `one_liar_cannot_lock_an_account_for_ever` took a stamp's counter to be the next one, but a pause now skips one. It waits for the counter that it has seen, which the second reader found as strict.
