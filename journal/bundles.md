# One ceremony for many cells

Recovering four cells took 16 runs of `root sign`, on plans of thirty lines that did not name their cell. A holder who is shown the same page ten times
stops reading, and misses the one with a warning. It now takes four runs, for any number of cells.

## The form

| Option | Why not, or why |
|---|---|
| One signature over a list of cells | Every node, program and record would have to learn a new kind of certificate. One cell's restart would void all the plans. |
| One file that holds all the documents | It needs a format, and a second way to carry a refusal or an outside signer's bytes. |
| Carrying `cells/` itself | Copying it back would overwrite what the operator had done meanwhile. |
| **A directory with a copy of each document** | Each cell goes through the very code that signs one document, and a refusal lands beside it. |

The cell's own file stays the truth. `recover` takes from the bundle only signatures that verify on that file, so a stale bundle can add nothing.
A stuck cell is taken out of the bundle, since a signature on its old plan would use up a generation. No rule of succession changed, so its model did not.

## What a holder reads

A plan gets only a row if the same machines go on, each with its own sound log, and that log's last order is the operator's last receipt. Anything else is
shown in full. We listed what is routine and not what is alarming, so that an odd plan errs toward being shown. Images, floors and assumptions are
printed once for each set of cells that shares them, so a cell that differs stands out.

A cell's name is not in its founding rules, which can never change. So the name is the operator's label, and the row gives the lineage beside it.

## Left out

`--all` takes no `--without` or `--waiver`. Seat numbers repeat across cells, and each such flag weakens a plan, so it is given for one cell at a time.
After a zone's loss that is one more command for each cell, and every plan is then shown in full.
