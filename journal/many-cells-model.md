# Modelling a mesh of many cells

Ten cells create two volumes a second, and none while one is down. An emptied cell cannot be removed. A design of twenty
rules was meant to mend that: a new name ends in its cell's tag, so creating it touches one cell, and a cell can be retired.
It had only been reasoned. So before any of it is built, `lab/models/tests/cells` searches every state of three small models.

**The design broke in all three.** This page has each counterexample, and [the corrected rules](#the-corrected-rules), with
which no search finds a violation. [Tagged names](tagged-names.md) and [floors in many cells](floors-in-many-cells.md) say how rules 1 to 14 were built, and where the build differs.

```sh
cargo test -p tallyguard-models --test cells -- --nocapture --test-threads 1   # prints each counterexample
cargo test -p tallyguard-models --test cells -- --ignored                      # the larger searches
```

## The models

| Model | What must hold | Its world | Largest search, in CI and outside |
|---|---|---|---|
| `names` | No name has two volumes, or boots empty after use | Two cells, one name, two salts each, one recovery. Any command may run in a directory of any age. | 127,000 and 653,000 states |
| `retiring` | No volume is stranded, revived or captured, and the retirement can always end | Three cells, one volume, its program, and three other moves (six outside CI) | 126,000 and 1.9 million |
| `revoking` | A revocation that exits 0 binds every cell that can hold volumes, and no cell enforces an invented one | Three cells, of which one or two are being founded. Two directories, one lost cell, one recovery. | 777,000 and 13.1 million |

In each, hosts hold messages back, and any command may stop for ever at any step. Entries, manifests and the batches of open
moves are replayed. There are also release 0.4's tools, a retired key and a lying cell. The tests list which hazards are combined.
Those in CI take 11 s of CPU time and 85 MiB, and the others four minutes and 1 GiB.

Each model obeys the corrected rules. A planted `Bug` either undoes one correction or leaves out part of a rule, and its test
names the violation and a step that must lead there. So each correction in the tables below is needed, given all the others.
Two small ones are modelled but have no planted bug: a salt waits for the enrolment (3), and the note is written first (11).

## What broke

The last column is the planted bug that brings the counterexample back.

### Names

The first design holds while no cell lies and no recovery loses anything. That includes upgrades, and 0.4's tools.

| | Counterexample | Correction | Bug |
|---|---|---|---|
| 1 | A limiter is used, and a recovery loses its record. Its job repeats `--new`, as rule 5 invites. That signs a fresh entry for the new identity, and the limiter **boots empty**. Rule 7 stopped only the host's replay. | The tag hashes the identity, and not the lineage (4). | `TagOfLineage` |
| 2 | A recovery loses the first cell's restriction. An old manifest then creates a name there that another cell has. | A plan restricts the successor, unless the holders vouch that it is alone (3). | `PlanDoesNotRestrict` |
| 3 | A lying cell reports a salt that it chose long before. The tools recompute the tag, and it fits. But an older name in the first cell already bears it. | Tools take a salt only from the operator's signed order (4). | `SaltOnTheCellsWord` |
| 4 | A directory that knows only the first cell signs another cell's tagged name for it. Only the first cell's honesty stops that. | A lone directory refuses a new name that ends like a tag (1). | `LoneDirectorySignsTags` |

### Retirement

| | Counterexample | Correction | Bug |
|---|---|---|---|
| 5 | A cell is founded after the others were told of the retirement, or a recovery loses that order. 0.4's tools move a volume from there to the leaving cell, after the last check. It is **stranded**. | The order is a floor, so foundings and recoveries carry it (17). | `LeavingIsNoFloor` |
| 6 | The saved tombstones are in one directory. Another has only the `gone-` file that an error told it to make, so it polls. A lying cell **revives** a destroyed volume. | Never poll for a cell that the others know to have been leaving (18). | `CopyTakesRetirementForLoss` |

Three more are readings that the first wording allowed.

| | Counterexample | Correction | Bug |
|---|---|---|---|
| 7 | The leaving cell was never restricted. It refuses entries, but a first boot creates a volume after the drain. | It creates nothing, by any path (17). | `LeaverRefusesOnlyEntries` |
| 8 | A move to the leaving cell is open when its key is retired, so it must be ordered again. That is refused as a new move. The volume and the retirement both wait for ever. | Ordering an open move again is no new move (17). | `RepeatCountsAsANewMove` |
| 9 | A volume left the cell before the drain, and its manifest still leads there. It is not signed again, and its program is cut off. | Sign again every volume with a saved redirect (19). | `OnlyDrainedVolumesAreSigned` |

### Revocations

In all but the last, the revocation exits 0 and **a new cell serves the machine**.

| | Counterexample | Correction | Bug |
|---|---|---|---|
| 10 | An old directory revokes. The new cell's install is cut off before it has told the others, yet it is tagged, since all are restricted. Today `--new` waits until all are told, and the design deleted that check with the search. This takes no lie, loss or recovery. | A tag waits for the cells' records of each other (3). | `TagDoesNotWaitForRecords` |
| 11 | The revocation lists its cells. A merge or an install then adds a charter. The last check reads the directory again, and takes that cell for covered. | Check against the cells that got the order (13). | `RereadsTheDirectory` |
| 12 | Only one cell has been told of the new one. It sends a volume there, and is given up. A directory that knows only the others revokes. | A move needs its destination's tag (16). | `MoveNeedsNoTag` |
| 13 | A founding has read the floors, and then the revocation comes. The only elder is lost before it passes that on. The directory knows of it, and only warns. | A cell gets the directory's revocations again before its tag (3). | `TagIgnoresTheDirectory` |
| 14 | Two cells are founded at once, so neither is the other's elder, and their common elder is lost. Each gets the other's record with nothing passed on. | Every cell passes its floors to an untagged one (13). | `OnlyEldersPassOn` |
| 15 | A directory's only remaining cell is a founding that nobody enrolled, which knows of no other. | One of the cells must be tagged, or alone (13). | `UntaggedCellsSuffice` |
| 16 | A lying elder invents a revocation, and `cell install` orders it in the new cell. Rule 12 guarded only `order reconcile`. | An install asks about what one cell alone reports (12). | `InstallBelievesOneCell` |

The steps of 11 to 16 were copied from release 0.5's tools as they stood, in `revocation.rs`, `policy/elders.rs` and
`volumes/siblings.rs`. 11 needs only a charter that arrives while `revoke-machine` waits at its question. 12 to 15 each need a cell
to be given up during a founding. On real processes, each of 12 to 15 had a revoked machine served. They are Q41 to Q44 in [the bugs](bugs/README.md), and
are fixed without tags. 16 is Q45.

## The corrected rules

What is new is in bold.

### Names

1. A mesh that has only ever had one cell creates any name at its first boot. The holders' enrolment vouches that the cell is alone.
   **Its tools refuse a new name that ends in `@` and 16 hex digits.**
2. In any other mesh every cell is *restricted*, for good. Only an entry of a name that ends in its own `@TAG` creates a volume there.
   It refuses the old `Enter`. No cell keeps the right to plain names.
3. Restrict first, then tag, each by a numbered order of an unlimited key. `cell install` enters a lone cell's registered names that have
   yet to boot, and then restricts it. A later cell is restricted before its activation. No salt is drawn until every cell is restricted or given up,
   **and the new cell is enrolled. A cell's tag also waits until it and each other cell have each other on record, and until it enforces
   the directory's `every-cell/floors`. A recovery plan restricts the successor, unless the holders vouch that the cell is alone.**
4. A tag is 16 hex digits of a hash of the cell's **identity** and a fresh random salt. A cell takes one salt, once. **So a recovery changes the tag, and no
   earlier name can be created after it. The cell shows the signed order of its salt.** Tools **check that, and** recompute the tag.
5. Only the full name identifies a volume. `volume name STEM` picks a cell, prints a full name and creates nothing. The caller stores that, and gives it to
   `manifest program --new`. A repeat reaches the same cell, or fails. It never chooses again.
6. An entry has no order number, and only gives an unknown volume an empty record and a program. `--new` refuses a used name that the register lacks.
7. An entry names the cell's identity. **Rule 4 now makes this redundant.**
8. An entry passes the checks of an order: the signer floor, prefixes, programs, the `set-program` kind and the key's share. Its refusal is not final.
9. Cells keep no names. An unlimited key may move volumes by id, if they have records.

### Floors and revocations

10. They stay numbered orders to one cell, and cells pass none on.
11. `cells/CELL/floors/` says what that cell must enforce. A file is written before its order is sent. A refusal removes it, and a withdrawal never does.
    **The note in `every-cell/floors` is written first too.**
12. `order reconcile` orders what the files have and signed reviews lack. It only displays what another cell alone reports.
    **`cell install` asks the operator about such a floor, before it passes that on or writes that cell's record.**
13. Only the operator's `gone-` file excuses a cell from a revocation. Cells keep records of each other, which limited keys may not write.
    A record takes the number after the view that was passed on. **Every cell passes its floors to an untagged one, so `elders.json` can go.**
    After the receipts, each cell must show that it knows of no cell **but those that got the order, or are gone. One of them must be tagged, or alone.**
14. Hosts get no register or floors. A merge from a host takes only signed charters and activation receipts. A trusted merge carries floors and `gone-` files.

### A cell's life

15. `cell cordon` is `order volume-limit 0`, and tools send such a cell nothing. It refuses no import.
16. `cell drain` and `rebalance` give ordinary moves, and choose only cells with equal floors. **No move goes to an untagged cell.**
17. `cell retire` first gives every cell a numbered order that this one is leaving. **That order is passed on, filed and recovered as a floor is,
    but an import does not compare it.** The cell then **creates no volume by any path**, and the others refuse new moves to it.
    **They still obey an order that repeats an open move.** The tool waits for those moves, and drains the cell until nothing is live or moving.
18. It then saves the cell's signed redirects and tombstones in the mesh directory. Tools follow redirects, and poll the other cells only after a real loss.
    **If a cell has on record that the given-up one was leaving, a directory that lacks the saved rows asks for a merge, and does not poll.**
19. A program believes only its manifest's cell, and that cell's redirects. So a retired cell runs until **every volume with a saved redirect** has arrived,
    has a new manifest, and has had its program restarted. Then give it up.
20. A command asks only the cells that it concerns. Revocations, `cell retire` and `resend --delivered` concern them all.

## What the corrections cost

- A name that was picked but not entered before a recovery is refused for good. Its caller may pick another only if it never got a manifest.
- A lone mesh loses the new names that end like a tag.
- A cell that is down holds up a new cell's tag until it is back or given up. It holds up no creation in a tagged cell.
- A cell that is lost in the middle of its retirement has no saved rows. The operator needs a way to say so, and to allow the poll.
- Until `cell install` has run, an upgraded mesh of several cells has no tags. By rules 13 and 16 it could then neither finish a revocation nor move a volume.
  [The answer](tagged-names.md#an-upgrade-has-no-tags) was modelled later.

## Limits that remain

Each has a counterexample in a test called `limits_that_remain`.

- If the first cell lies, 0.4's tools can give a name a second volume there. One that only runs on after it was given up [no longer does](bugs/K105-a-given-up-cell-gave-a-name-a-second-volume.md).
- 0.4's tools believe a lying cell once a cell is given up. Their moves also ignore rule 16, so finding 12 stays open to them,
  unless [release 0.6 installed the cell](bugs/K104-a-revocation-missed-a-cell-that-old-tools-moved-to.md).
- A recovery from old logs, planned in a directory that never heard of the revocation, drops it.
- A revocation can miss a cell if the only tagged cell that its directory knows lies. So it can if every cell that took it is lost, and the
  founding's directory was never merged.

## What is not modelled

- A cell is one atomic state. Rounds, Raft and successions have [their own models](quorum-model.md).
- A recovery that keeps a record and loses its writes, or loses an export or a tombstone. Nor one that loses a lone cell's record, or a cell's record of another.
  Recoveries are planned by the new tools.
- A stolen key that signs manifests, salts or moves before it is retired. A volume that was ever sent to a lying cell.
- Rules 9 and 20. In rule 6, the refusal of a used name. In rule 8, all checks but the signer floor. In rule 16, rates, groups and relays.
- Two retirements at once, and a manifest that an old directory signs for the leaving cell with no network.
- Floors other than a revocation. A refusal's removal of a file. Whether the operator answers rule 12's question well: the model's always does.
- The seams. `retiring` takes a founding for one step that copies the floors, which is what `revoking` checks. No search has both.
- Hashes and signatures are perfect. A model shows only that these rules suffice at this size, and says nothing of code that claims to follow them.

## Wrong guesses

- I expected a stranded volume if the drain asks for open moves before live volumes, since one can leave in between. The search found none.
  Its redirect is saved, and rule 19 then waits for it to arrive. A tool that says "drained" should still ask for live volumes first.
- Six planted bugs that strand a volume first showed as a program that was cut off, because another move happened to rescue the record. Their tests
  allow fewer moves, and check that the same world passes without the bug.
- Two foundings at first took 5.2 million states. Forgetting what no later step reads left 777,000.
