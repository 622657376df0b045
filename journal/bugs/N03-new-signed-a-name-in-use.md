# With `--cell` or its variable, `--new` signed another program's live volume

Status: fixed, in a lone cell too

Found by: a tester who ran a fleet of ten cells as a new user

**How it showed.** `TALLYGUARD_CELL` was exported, and the register lacked the name. `--new` signed it for a second program, and said nothing. Under the
same program's name, a second tenant would have had the first one's data.

**Cause.** `--new --cell` had two meanings: create it there, or take up a used name that the register lacks. A mesh of one cell never looked.

**Fix.** `--new` refuses a name in use, with or without a cell, and asks a lone cell too unless that is down. From level 5 an entry names its program, so no other can take the name before its
first boot. The second meaning has its own form: `--cell` without `--new`, and never the variable. That cell is asked, its redirects are followed,
and another program's volume is refused.

**Tests.** `a_name_that_a_cell_holds_is_not_new_whatever_the_register_says` and the two after it, in `crates/cli/tests/cluster/recovery/copies/second_cell.rs`.

**Rejected, on paper.** `set-program` right after the entry, which needs no new order. A host could boot an old manifest between the two, and its data would be given away.

## A name that has yet to boot

In release 0.5 such a name passed for new in any directory, since a command that was cut off must be able to finish. Two tenants of one program could so get one volume.
Now a directory notes the names before it enters them, and `--new` refuses one that has a record and neither a note nor a place in the register.

**Test.** `a_name_that_another_directory_entered_is_not_new_before_its_first_boot`. Two older tests let another directory stand in for a command that was cut off, and now kill a real one.

**Cost.** An inspection or a listing, and one synced file, for each command. It was not measured. A job that retries from a fresh directory must take its name up with `--cell`.

**The notes alone were not enough.** Two directories that had both sent an entry both succeeded: if they asked at the same moment, or if one's first try had failed.
So from level 6 a cell remembers which names each of its last 4,096 entries created, and a note counts only for those. That takes under 1 MiB, and two more requests.
A retry that comes later than that needs `--cell`. The test is `of_two_directories_that_both_sent_an_entry_only_one_succeeds`.

**Rejected, on paper.** A mark in the empty record, which would reach programs of 0.5. Having the cell refuse any second entry, which would refuse the retries of 0.5's tools.

**Open.** A lone cell has no record before the first boot, and its manifests are signed with no network. So nothing there can show another directory's name.
The test is `known_issue_a_lone_cell_knows_of_a_name_that_another_directory_has_signed`.

**What its tester tried.** Only read. Nothing was seen beyond the limits that are listed.

**What the tester of the last fix tried.** The fix caused two bugs. After a failed `--new`, its note lets `--new` sign a name that has since been used or retired, even for another program (X120). Two jobs in one directory whose batches share a name make one refuse its own name (X124). That has since been fixed.

## A retry in another directory

That fix narrowed a promise: a command that was cut off could be retried only in its own directory. It had asked who *began* a name, and the right question is who *finished* it.

Now an entry leaves its names free, as in 0.5. A command takes them with a second entry, after it has written its manifests, and the cell keeps that entry's ticket beside the record until the first boot.
All names but the last have a ticket that is a hash of the list, so a command that is cut off while it takes many can still be finished elsewhere. The cell's list of 4,096 entries, and the request for it, are gone.

**Tests.** The four in `births.rs` again finish in another directory, now after a real failure. See also `a_directory_that_was_cut_off_has_lost_a_name_that_another_has_finished` and `a_retry_takes_its_names_as_a_first_try_does`.

**Cost.** A second commit for each entry, in place of three questions. It was not timed. The loser of a race has written its manifests when it exits 2, and says so.

**Limit.** Some message is the last. If the cell falls silent between the two entries, the command cannot know whether the second took effect. It exits 0 with a warning, since a failure could make its retry fail too.
That name can then pass for new elsewhere until it boots.

| Rejected, on paper | Why |
|---|---|
| A random part in each name from `volume name` | A job that names its cell and asks again would get a second, empty volume, where it is now refused. |
| The signing key as the name's owner | Two tenants mostly come from one job, with one key. |
| Entries in a lone cell too | Names that are signed ahead would use up its room, and a limited key would need a right that 0.5 does not ask for. It would still do nothing with no network. |

**What the tester of the latest fix tried, before any later mending.** In six races of two directories just one won. Of 21 commands that were killed at spread moments, 20 were finished in another directory, and a third was then refused. The other had written its manifests and taken its names, so only its own directory could repeat it. A taken name stays so after `set-program` and a move there and back. A volume that boots before the command ends makes it fail (X450). A retry after a merge takes nothing (X451), and a name that 0.5 created passes for new (X455).

**Open: a retry elsewhere after the last entry.** A command that is killed between its last entry and its exit has done all its work, and the cell cannot tell it from one that exited 0.
To accept its retry from another directory would accept a second tenant too. A third entry would only move that moment. Its own directory can repeat it, and any other can take the name up with `--cell` and no `--new`.
The test is `known_issue_a_command_that_is_killed_after_its_last_entry_is_retried_elsewhere`.

## Request ids

Release 0.7 replaces the two entries with [a request id](../request-ids.md). That ends the race, the silent cell and the lost retry, from level 6.
The tests are in `births/requests.rs` and `upgrade/new_names.rs`. `limit_two_directories_of_a_lone_cell_both_create_a_name_until_it_boots` shows what remains.

## A lone cell

A tester of the promises showed that two directories of a mesh of one cell both got exit 0, and one tenant read the other's secret. From level 8 that cell takes the same `Create`, and
[below it an order decides](../request-ids.md#release-08-every-cell-owns-its-names), where the costs are too.

**Tests.** `a_lone_cell_keeps_a_name_from_every_other_directory_before_it_boots`, and `a_lone_cell_of_0_7_gives_each_name_to_one_command_before_and_after_its_upgrade`.

**What the tester of its fix in 0.8 tried.** In lone cells at levels 7 and 8, 48 parallel creations all succeeded, each of 8 races of four directories had one winner, a list of 5,000 long names worked, and about 200 creations under paused nodes gave no false refusal; at level 8 so did three copies, a limited key and adding a second cell. At level 7 a request's own retry can be refused, also after the upgrade (Z564), and a key with no orders is refused as documented.
