# What the testers of 0.8 found

Every tester was a model that had written none of what it tested, and showed each find on real processes. [The bugs' files](../bugs/README.md) say what each tried.

| Set | Testers | Their subject | Found | Brought by a fix |
|---|---|---|---|---|
| First | 3 | Release 0.7 | 14: Z500, Z520 to Z525, Z540 to Z546 | none |
| Second | 7 | The first fixes | 45: Z560 to Z565, Z570 to Z577, Z580 to Z587, Z590 to Z595, Z600 to Z605, Z610 to Z614, Z620 to Z625 | about 23 |
| Third | 3 | The fixes of those | 6: Z630 to Z632, Z640, Z650, Z651 | 4 |
| Fourth | 1 | The fixes of Z631 and Z650 | 2: Z660, Z661 | 2 |
| Fifth | 6 | Takeovers, spares, mending, links, names, and the next fixes of losses and of the mount | 18: Z800 to Z805, Z810 to Z813, Z820 to Z823, Z830, Z831, Z840, Z870 | 10 |
| Sixth | 2 | The fixes of those | 7: Z880 to Z883, Z885 to Z887 | 4 |
| Seventh | 2 | The fixes of Z883 and of containers' mounts | 6: Z890 to Z895 | 3 |
| Eighth | 3 | The core, the clients and the tools, after all of those | 18: Z910 to Z915, Z920 to Z924, Z930 to Z936 | 2 |
| Ninth | 6 | The fixes of those and of the older known issues | 24: Z1020 to Z1024, Z1030 to Z1032, Z1040 to Z1042, Z1050 to Z1052, Z1070 to Z1073, Z1080 to Z1085 | 15 |
| Tenth | 3 | The fixes of those | 8: Z1130, Z1131, Z1140 to Z1142, Z1150 to Z1152 | 4 |
| Eleventh | 1 | The last fixes of SQL, homes, containers, listings and generations | 3: Z1190 to Z1192 | 1 |

The rest of the later finds were old bugs by another route. The third and fourth sets had 5 to 15 minutes each, on a crowded machine, so their lower counts prove little.
Three fixes were undone, since they brought worse than they mended: the first ones of Z380 and Z427, and that of Z914.

## The second reading of changed tests

Each tester of a fix also read the existing tests that it had changed. All were as strict as before, or had lost their subject, but for these.

| Test | What was weaker | Now |
|---|---|---|
| `no_merge_makes_a_second_copy_of_what_a_long_read_holds` | Its bound at rest went from 1.4 times the data on one seed to 1.55 on five. Two of the five rest at 1.5. Nobody has confirmed its fixer's word that 0.7 did the same on other seeds. | The bound of 1.4 stands as the expected failure `known_issue_a_volume_shrinks_after_every_long_read`. |
| The runbook for a lost disk, and a retired volume's files | The first wrote nothing during the mending, and the second allowed any plain file. | Both are strict again. |
| The limiter on a full volume | It left out a second lockout. | That is back. |
| `an_idle_owner_heals_with_no_call` | It asserts that the owner is not healing, where it asserted that the owner wants no tick. | It is unchanged. |
| The expected failures of Z380 and Z427 | They also passed where a mount is not possible. | Both bugs are fixed, and their tests say aloud when they skip. |
| The recorded check's driver | It launches a volume again whenever the count says so, which hides Z630. | It is unchanged. |
| `await_copies` | It took any number of copies in three zones, so it noticed no needless spare. | More than three pass only if all three homes hold. The count lists no store outside the group, so that needs no check. `six_quiet_hosts_keep_exactly_three_copies` is new. A home can really be late, so it takes a new volume if one gets a spare, and catches only spares that are always called. The simulator has the exact cases. |
| `a_spare_stands_in_for_a_busy_volume_and_carries_its_writes` | The second home's spare could carry the writes. | That spare stops with its home, and the first home's spare must hold. |
| `no_write_fails_while_every_host_is_rebooted_and_a_disk_is_replaced` | It had lost the case of a spare that runs but has no copy. | With a zone down, the home of an idle volume that its spare lacks is not safe to stop, and the verdict must name that volume and that reason. |
| `a_lost_hosts_programs_move_with_no_call_skipped_and_its_empty_disk_is_mended` | On six hosts, a spare could satisfy `mend_s`. It was as strict on three. | It is unchanged, since the benchmark's report names no holder and its run need not wait for the home. `a_home_that_returns_with_an_empty_disk_is_mended_although_its_spare_stands_in` asserts that on six real stores. |
| `an_owner_that_reaches_most_stores_but_holders_in_one_zone_is_replaced` | Its owner became idle, its busy twin takes either outcome, and its planted bug moved to another test. | `that_busy_owner_is_replaced_if_its_spares_have_no_room` needs a refusal for room and one takeover within 5 s. In 100 seeds, that takeover also came where the spares had room. No seed of it catches `BeatsWithoutTwoZones`, which stays with `an_owner_that_reaches_only_its_own_store_does_not_keep_that_from_a_standby`. |
| `a_running_program_follows_a_store_to_its_new_address` | One of two calls of 4 s had to succeed, and then any call within two minutes. | The first call must succeed, with a timeout of 60 s. The old bound cannot return, since a dial of the silent address takes 10 s. |
| `a_close_waits_for_the_reads_in_flight` | It watches for an early close for 2 s, where it watched for 25. | It is unchanged. |
| The test of a rebuild under a quota | Its disk shows the quota once it has a reserve, which is easier, but is how Btrfs behaves. | It is unchanged. |
| `a_commit_that_was_sent_fails_only_in_doubt` | It lost its trigger, and asserted success. | It is back, with planted failures. |
| `a_store_with_no_room_for_the_next_checkpoint_is_not_counted` | It no longer showed that a volume's own size counts. | It has a larger volume too. |
| The model of names' requests | No planted bug trips `RETRY_REFUSED`, which is off in every run that starts at an older level. | It is unchanged. |
| The recorded check's episode `spare` | Nothing, but with a zone off it waited for copies in three zones, which could never pass. | It then waits until three stores hold each volume, and none has lost receipts. |

A second reader found those restored tests stricter than before, but for two checks that stay looser than in 0.7, since a spare may now be called early.
`await_copies` accepts more than three copies if all homes hold, and the test of a busy volume's spare no longer asserts exactly three.

## Tests that were wrong

- Seed 1698 of the simulator's spills said that a boot with a refused disk had fenced an owner. That boot's last look at the disk was at 318.1 ms, the damage came at 319.3,
  and its fence landed at 324.7. No boot can prevent that, and the judge already excused it for segments. It now does for logs and checkpoints too, only if the disk was sound at every operation before the fence,
  and the boot then read a damaged file and ended with `corrupt`. A second reader asked for those last two conditions. It also asked why that boot's last look only listed the files before it refused, which nobody has followed up.
- Seed 1420 said the same. That boot had seen damage at 2.2 s, which was healed. Its last look, at 2.94 s, was wholly sound. Its fence took until 3.88 s to land, and new damage came at 3.73 s.
  The judge held the old damage against it, and now counts only the last look. Damage that remains is still there at that look.
  A second reader found that right, but for one gap that stays: a listing while the fence is in flight also begins a new look.
- Seed 2990 of the spills said that a head needed a dead segment. An owner with one copy was healing damage when a recovery made it claim again, and it then listed segments that no ack had named.
  The fix of Z43 does that on purpose, since only stores delete such segments and the owner has the last sound copy. The judge now lets that claim kill no file until the healing is acked.
  A second reader found the product safe there, and the judge as strict, but that it also excuses a renewal between a healing's end and the next ack.
- `a_store_with_a_full_disk_counts_as_dead_until_it_has_room` had a disk of 4 MiB count again, though that can never hold a whole log (Z1072). It has 12 MiB, and the same steps and assertions.
- `one_liar_cannot_lock_an_account_for_ever` took a stamp's counter to be the next one, but a pause now skips one. It waits for the counter that it has seen, which the second reader found as strict.

## A test that raced

`a_volume_whose_writes_a_recovery_lost_is_found_and_retired` copied three running nodes' logs in turn, and an entry once came between two copies. `recover plan` then rightly called the first two old.
The test now copies until no log has changed meanwhile. Its assertions are the same.
