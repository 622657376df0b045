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

## Speed

```sh
TMPDIR=/dev/shm cargo bench -p tallyguard --bench creation
```

It founds ten cells of five nodes with 400,000 volumes, of which 4,000 more write 10,000 times a second. The nodes' logs are in memory, and the jobs' directories on ext4.
Each of eight jobs has a limited key and its own directory, and runs `volume name` and `manifest program --new` for each volume.

These runs had 20 of 32 cores at real-time priority, **beside compilers and tests, at a load of 100 to 190**.

| What | Target | Three runs at 9aaf27df |
|---|---|---|
| One at a time | 100 a second | 81, 73, 74: **missed** |
| While a cell is frozen | 50 a second | 79, 86, 73 |
| 100,000 at once, beside the jobs | 15 s | 7.8, 11.0, 10.7 |

No write failed, and the cells ended within 4 records of each other. The fleet was 6 to 14 ms late at p99. One job alone took 9 ms for the name and 58 ms for the manifest,
with 53 ms of CPU time in all. It hashes a 35 MB image, reads the register for twins, and syncs seven times. Those are the next places to look.

A quiet machine did little better. One run of 5e3e1c2c made 94 a second, 76 beside a frozen cell, and 100,000 in 10.7 s. The host withheld 11 s, and the fleet was 2 ms late. So we had been wrong to blame the load.

| Change | Gain |
|---|---|
| The register's index no longer counts tagged names, and its folder is synced once for all shards | Five syncs for a volume, where there were seven. It came after that run. |
| One `syncfs` for many manifests, and no temporary file for a new one | With a sync for each, 62,000 had been written when the run was cut off after about half a minute. The 400,000 in memory fell from 28 s to 11 s, with the look-ups for old manifests dropped too. |
| The search for twins parses only shards that are not plain ASCII | Not timed alone. Each new name used to parse all 400,000. |
| More threads to create files | None: 51 to 59 µs a file with 1 to 8, since the directory has one lock. A first pass took 125 to 228 µs, so this varies. One run of 100,000 with 8 threads took 18.7 s. |

A profile then gave about 40% of a job's CPU time to copying and hashing the image, now 44 MB, and to reading the register's 18 MB for twins.

| Cost | Options | Chosen |
|---|---|---|
| The twins | A cache by each shard's size would change with every volume, and could be wrong | The index lists the shards that have names beyond ASCII, and is written before them. Release 0.4 cannot read that, so it begins with the first tagged name. |
| The image | A cache by the file's time could sign the wrong hash. The library's own threads need a mapped file, which a build can cut short under it. | Subtrees of up to 8 MiB, each on a thread |

The two were timed only together, in three rounds on one mesh at a9d112e2. Each round adds 100,000 volumes. The fleet was 4.2 ms late, the host withheld 53 s, and no write failed.

| What | Target | Rounds |
|---|---|---|
| One at a time | 100 a second | 114, 117, 130 |
| While a cell is frozen | 50 a second | 101, 108, 107 |
| 100,000 at once, beside the jobs | 15 s | 13.6, 12.3, 11.3 |

A volume still takes 60 ms, for two processes, three questions to cells and five syncs. That was not broken down further.

## Wrong guesses

- I took an enrolled cell's word for as good as a tagged one's. In the model, a merge during the revocation let a cell enrol late, and vouch for a list that lacked another.
- I let the first cell take its tag before the second was enrolled, to shorten the pause. The holders could then still vouch that it was alone, a recovery reopened it,
  and a used name booted empty. Instead the first cell stays as it is until the enrolment.
