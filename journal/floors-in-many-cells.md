# Floors and revocations in many cells

With ten cells, a floor took ten commands, and a cell that was down for one stayed behind until somebody read `status` and typed its advice.
Every host got the whole mesh directory: 23,000 files for 20,000 hosts, with each volume's name. And a merge offered to take floors back from such a copy.

This builds [the model's rules](many-cells-model.md#floors-and-revocations) 10 to 14. Floors stay numbered orders to one cell, and the mesh directory
says what each cell must enforce.

## Decisions

| Question | Answer | Why |
|---|---|---|
| What does `order reconcile` order? | Only what the directory has for that cell, or for every cell | What another cell has may be a canary's floor, or a lie. It is shown with the command that would give it. |
| What if one of its orders cannot be given? | The others go ahead, revocations first, and it then fails | A node floor that waits for an upgrade must not hold up a revocation. |
| When is the note for every cell written? | Before any order, and it goes again if all refuse | A command that was killed used to leave none. With one cell it still follows the receipt, so that a mistake leaves one file to delete. |
| What does `cell install` pass on unasked? | To the new, empty cell: what is on file, or what two cells report | [Q45](bugs/Q45-an-install-copies-floors-on-one-cells-word.md). |
| And to any other untagged cell? | Nothing | Without `elders.json`, the new cell passes its floors to the first too. Those may hold a withdrawn revocation, which would then have stopped programs unasked. |
| Does a trusted merge give up a cell that is in use here? | No, it says so | Only the operator edits the config. It takes the `gone-` file of a cell that the directory does not use. |

## What a machine gets

`config export` writes the config, the authority, the keys of the seats' machines, and each cell's rules, charters, node manifest and activation receipts.
For ten cells of five seats that is about a hundred files. A host gets its own key once, at its enrolment, so one export serves every machine.

- The export has an empty register, since `config check` and the nodes' supervisors read one, in release 0.4 too.
- So it looks like an old workstation's directory. `proof check` there would have passed a revoked machine's proof, and a recovery would have dropped
  what was pending. A file `exported` marks it, and the commands that need the register or the floors refuse it.
- The cost: a host's copy is no longer a backup of the register.

## Which move is the later

A merge could not tell which of two registers had a volume's present cell ([L26](bugs/L26-an-offline-directory-never-learns-of-its-move.md)). That matters more once a drain
moves 40,000 volumes in one directory, and eight jobs have others.

| Option | Verdict |
|---|---|
| Note the move when it is signed | Wrong for one that is never submitted |
| Compare where each entry came from | Fails once a volume has gone round three cells |
| Count the moves in the register | A directory that missed some counts too few, so its newer move loses |
| The cell's own count of moves | Exact, but a receipt does not carry it, and the register is written from receipts |
| The time at which the directory learnt of it, and always later than the move before | **Chosen** |

With a shared history the order is right whatever the clocks say. Otherwise a wrong clock, or a directory that learns of an old move late, can put a stale cell
in the register. That cell redirects, so only progress rests on it.

Release 0.4 refuses a shard with the new field, and its tools are the ones that create volumes until the cells are tagged. Until then the time is kept in a file beside the shards.
