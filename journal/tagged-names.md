# Tagged names

Ten cells created one to three volumes a second, under 0.1 with several teams' keys, and none while a cell was down. Each creation took an unbroken run of
order numbers in every cell as a lock, and then searched them all ([N17](bugs/N17-jobs-stall-each-others-creations.md)).

Now a new name ends in its cell's tag, and only that cell creates it. This builds [the model's rules](many-cells-model.md#names) 1 to 8.
The lock, the search and the mark `.after-loss-` are deleted.

## Where the build differs from the rules

| Rule | Built | Why |
|---|---|---|
| 3: a later cell, or a successor, starts restricted | Its charter makes it await entries, as release 0.4's order did. `restrict` follows. | A cell starts at level 4, and a charter's floors can take no new field. The model passes with this. |
| 3: holders vouch that a cell is alone | A holder whose records show another cell refuses the plan | A line to vouch for is easily passed over. Any machine's copy mends the directory. |
| 3: a tag waits for every cell | A successor that was tagged before is tagged again at once | The others knew of it then. Otherwise a second dead cell would stop creation in the recovered one. |
| 6: a replay stays out of the log | The leader commits an empty entry for it, and signs what then holds | The receipt must be fresh, or a host could show one from before the name was used. |

A lone cell's registered names are entered past its limit on records. They get no later chance, and a full cell is the usual reason for adding one.

## An upgrade has no tags

Rules 13 and 16 need a tagged cell, and a cell at level 4 cannot have a tag. So without tags the tools ask what a tag would have shown:

- A cell vouches for a revocation if the directory knows that it is enrolled, and no charter has arrived since the command began.
- A move goes to an untagged cell if that holds records already. If it is empty, it must be enrolled, be on every other cell's record, and have the directory's revocations.

The model's hazard `Upgrade` starts the first cells untagged, and lets any cell stay so. No search finds a violation: 832,000 states in CI, with a loss and a recovery,
and 2.7 million with two foundings. Three planted bugs each bring one back. A test on release 0.4's real binaries revokes and moves before, between and after the upgrades of two cells.

`cell install` restricts no cell until all are at level 5. So release 0.4's tools create volumes up to that one command.

## Choosing a cell

| Option | With one cell of ten frozen |
|---|---|
| The emptiest in the register | The frozen cell stays the emptiest, so every name waits for it |
| Ask them all | Every name waits out the grace, and costs ten signatures |
| **Ask two at random, and take the emptier** | A fifth of the names wait 82 ms |

Only the last was built. A batch asks two cells for each name, so a large one asks them all, and waits up to 2 s. The question goes to any member and commits
nothing, since a follower passes on only eight reviews a second.
