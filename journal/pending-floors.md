# Pending and withdrawn floors

A floor or a revocation is filed in the mesh directory before it is sent, and the operator takes a mistake back by deleting that file.
The tools need two more facts about it: whether it was meant for every cell, and whether a withdrawal has put it in question.

Each was kept in a file beside the floor's, which later commands overwrote or removed. That brought three rounds of bugs: Q02, X250, X251, X253, X290 to X292, X351 and X352.

| Fault | What came of it |
|---|---|
| Giving a floor again removed its note, so a merge could not tell an answered withdrawal from an unseen one | X292, and X352 from the exception that was meant to mend it |
| The mark for all cells outlived the file that the operator deleted | X351, also through merges |
| One cell and several had different ways to say "for all", and `order submit` a third, after the fact | X253, X290 |
| Notes were in a cell's folder, and three checks read them in three ways | X250, X251, X291 |

## The design

**The scope is in the name of the floor's file.** So it is written in the same step, deleted with it, and merged with it. That holds for one cell, for several, and for `order submit`.
Earlier releases and clients read such a file as any other, since they check only the digest at its name's end.

**Everything else is a note that never changes,** in `floor-notes/DIGEST`. A note says that the floor was given, submitted, sent, withdrawn or enforced in some cell, and names the notes that it answers.
A merge copies the files that it lacks. So does git, or laying one directory over another, and the order makes no difference.

**One rule reads them.** A withdrawal stands until a request that has seen it answers it, or the cell enforces the floor. A recovery, a founding, an install, an enrolment and a merge all stop at one that stands.
A request and a withdrawal that have not seen each other leave the question open, which costs one command and never a revocation.

A test plays all 46,656 runs of six steps of two directories against a plain account of who has seen what.

## Rejected, on paper

| Option | Why not |
|---|---|
| The scope in the notes too | A deletion by hand is no note, so a merge would again have to guess whether an old request still counts. |
| The scope inside the floor's file | Release 0.5 and its clients refuse a field that they do not know. |
| A file in `every-cell/floors` for a lone cell too | Tried for X290. An operator who deleted one file, as with 0.5, still had the mistake carried out. |
| A counter or a time in each note, of which the highest wins | It orders notes that never saw each other, and so could carry out a withdrawn order. |
| Naming a withdrawal by its order | One that is not delivered is repeated with the same number, and would pass for answered. |
| Removing the file for all cells once the order has succeeded | Every revocation would then race with whoever is reading the folder. |

## What it costs

Each floor's order writes three small notes, and none is ever pruned. That was not timed.

Release 0.5 notes no scope while a lone cell's order is pending. A merge that brings a second cell takes such a revocation to be for every cell, as is the default, and says so.
Such a floor stays that cell's, which is its default, and `order reconcile` shows it for the others.
