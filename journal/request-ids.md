# Who owns a new name

`manifest program --new` passed over the names that its own register had. So a second tenant who was given a used name got exit 0, and a manifest
that read the first tenant's data ([Z5](bugs/Z5-new-skipped-a-registered-name.md)). A script showed it on release 0.6. Three more holes were known:
two racers could both succeed, a silent cell gave exit 0 with a warning, and a name of 0.5 passed for new ([N03](bugs/N03-new-signed-a-name-in-use.md),
[X455](bugs/X455-a-name-of-0.5-passes-for-new.md)).

They had one root. A retry and a second tenant send the same command, and the tools guessed which it was from how far the first had come.
Now the caller says so, with `--request`. Exit 0 means that no other command has the name, and the command wins every name before it writes a manifest.
[The tools' design](../crates/operator/ops/src/design.md#entering-new-volumes) has the rules.

## Options

| Option | Verdict |
|---|---|
| One writable mesh directory, in git or with a serial that cells record | Rejected on paper. Sharing a directory was what showed Z5. A lost or restored home stops revocations, and its lock would undo [tagged names](tagged-names.md). |
| Keep `Begin`, the manifests and then `Take`, and only refuse registered names | The loser of a race has a manifest, and the last message can always be lost. |
| **A request id, and one `Create` before any manifest** | Chosen. A retry in another directory now needs the id. |
| `Create` as a third label in an entry's nonce | It needs no new message, but a cell of level 6 would carry it out as an entry with no ticket. As a statement of its own, it is refused there. |

A ticket still has 32 bits, and lies where level 6 put it, so it moves with its volume and takes no memory. Two commands that want one name share a ticket once in four billion times.

## What the first design lacked

The model is `lab/models/tests/cells/names/requests.rs`: three runs, two directories, kills, copies, merges, and a rise of the level. Its three searches have 56,000, 212,000 and
2,600 states. Each row but the last was reasoned first, and is a planted bug that the model catches.

| As first designed | What goes wrong | Now |
|---|---|---|
| A random ticket stays in its note until the register is written | A command that then fails to write its manifests can never be retried. | It stays until a manifest is written. |
| Any command in the directory reads that note | Two tenants who run at once share the ticket, and both exit 0. | A command locks its notes, and the next one waits. |
| A copy of the directory has the note too | The retry in each exits 0. | The note has the inode and change time of its lock file. |
| Only a lone cell's directory keeps a request's ticket | At level 6, `--request` wins a name that 0.5 created in that same directory. | The register keeps it for every name. |
| A silent lone cell gives a note | Exit 0 for a name that has booted. | Exit 3. Signing with no network still works without `--new`. |

A random ticket could go into the register too, which would be one rule in place of two. But then 0.6's tools could not read a directory after any `--new`, and each name would take twice the room.

The simulator has five rivals race for six names in each cell during its faults, and catches both planted bugs of `Create`.
One older test of a race proved nothing: it used the same name in each round, and the winner's exit 0 was Z5.

## What the notes still gave away

A second reading found three ways to exit 0 beside another holder, and real processes showed each.

| Bug | Option | Verdict |
|---|---|---|
| [Z70](bugs/Z70-a-killed-creation-left-its-manifest-and-its-note.md): a kill between a manifest and the note's end | End the note before the first manifest | Safe, but a long list spends most of its time on manifests, and could then not be retried. |
| | Look for the manifest in the earlier `--out` | It guesses, since the file may have been shipped and deleted. |
| | **Note the `--out` before the first manifest** | Chosen. It costs two syncs, and only without `--request`. The timings below are from before it. |
| [Z71](bugs/Z71-a-restored-note-counted-as-its-command.md): a restored note | The folder's inode, as first built | A restore keeps the folder, and a file system reuses inodes. |
| | The note's time of birth | Some file systems have none, and a note is replaced. |
| | **The change time of a lock file** | Chosen. No copy can be given one. A `chown` voids the note too, which errs on the safe side. |
| [Z72](bugs/Z72-a-note-of-0.6-shared-its-ticket.md): 0.6's shared tickets | **A new ticket** | Chosen. Release 0.6 takes a name only after its manifests, so no retry that lacks them needs the old ticket. |

## Speed

At level 7 a creation is one question to any member and one commit, where it was two commits. It writes one note where it wrote up to two for each cell, and none with `--request`.
The note's removal is now synced, since a note that came back after a power cut would let a second tenant in.
A lone cell's `--new` had no note before, so it makes three more syncs.

These are medians of one `manifest program --new` for each name, in test builds of 08d1f618 and 93e4fcdf, run alternately on a quiet machine. No difference is larger than the spread.

| Mesh | Syncs, before and after | Before, ms | After, ms |
|---|---|---|---|
| Two cells, 200 names | 9, 9 | 33.6, 35.1, 40.1 | 30.7, 35.3, 38.2 |
| One cell, 100 names | 6, 9 | 35.3, 33.4, 40.4 | 34.2, 39.0, 41.2 |

## Names are ASCII

Release 0.6 let a new name be any UTF-8 that passed five rules against disguises, and testers kept finding a sixth ([N06](bugs/N06-one-name-in-two-unicode-forms.md)).
Those rules are deleted. A new volume, program, prefix or zone is printable ASCII, so no new name can disguise itself. What stays is the check of a new name against older ones.
The cost is that a tenant's own name must be encoded, or replaced by a number.

## A drain asks every cell

A drain beside a silent cell looked just like a drain of a compromised cell that lists that cell's volume ([S40](bugs/S40-a-drain-signed-for-any-id-that-its-cell-listed.md)).
The tools chose to go on. Now they stop, and `--unasked` makes it the operator's choice. `--to` and `--among` no longer keep a cell from being asked, which had opened the same hole with every cell up.

## Release 0.8: every cell owns its names

Three limits were left: a lone cell ([N03](bugs/N03-new-signed-a-name-in-use.md)), a failed command with no id ([Z70](bugs/Z70-a-killed-creation-left-its-manifest-and-its-note.md)), and cells below
level 7 ([X455](bugs/X455-a-name-of-0.5-passes-for-new.md)). In each, something other than the cell's receipt decided. The notes alone had had four bugs. Now there is one rule: every command has a request id, and
exits 0 only on the cell's word for it. The notes, their locks and stamps, and the tools' two entries for level 6 are deleted, which is about 300 lines.

| Question | Option | Verdict |
|---|---|---|
| A command has no id | Require `--request` | Breaks every script that creates volumes. |
| | **Draw an id, and print it before anything is sent** | Chosen. Only the retry of a command that had won its names changes. |
| A lone cell is still at level 7 | Warn, and go on | Exit 0 would be false, and those names would stay unprotected after the upgrade. |
| | Refuse | No volume could be created while the nodes are upgraded. |
| | **Use the order number as a compare-and-swap** | Chosen. Release 0.7's nodes already take `Enter`. The record has no ticket, so a retry elsewhere is refused. |
| A limited key has no `set-program` | Demand that right | Jobs that follow 0.7's manual would stop. |
| | **Allow plain names without it** | Chosen. Its manifests would create those records anyway. They count against its share of entered records. |
| A name is signed without `--new` | Tell the cell if it answers | It cannot close the hole, since signing with no network is promised. It stays a limit, which the model shows. |

The model now has the lone cell, its upgrade and eight planted bugs. It found a race in the first build: the level rises between one command's check and its order, and a rival's `Create`
uses no number. So the command reads the level again after its order, and signs nothing if it has risen. The simulator races five rivals for plain names too, and catches a restricted cell that takes one.
A lone cell's `--new` costs one commit in place of a listing and three syncs. A name that never boots now takes a record.

**The tools of 0.4.** A new signing key's file has version 2, which no earlier release reads. Replacing the keys and raising the signer floor so shuts those tools out.
A `dev` mesh keeps version 1, since an earlier release's `run` signs with that key.
