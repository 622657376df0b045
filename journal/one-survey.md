# One survey behind counts, drains and stops

## The problem

`stores plan`, `stores outdated`, `volume copies` and `stores safe-to-stop` each scanned one directory's register. Testers lost a volume that another
directory had signed (Z402), emptied the outdated list on one store's word (Z407), stopped writes after "it is safe" (Z408), and blocked every command
with one lost or unlaunched volume (Z462).

## The rule

The stores say which volumes they keep, the cells give the heads, and two zones say which group a head names. The register supplies names, and the
volumes that every store has forgotten. `StoreSurvey` asks each store of a *line*, which is a current group and all that it has replaced, over one link.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| A store lists a volume that the register lacks | Fail if a cell calls it live | Believing the list lets a hostile host block its own drain. Counting it by id gives the operator no name to sign. |
| Which group a head names | The highest on which holders in two zones agree, and none for an empty head | Sending the head's record changes a format. Two zones alone are too little, since two honest spares can name the wrong group for an empty head. |
| Whom to ask | Every listed host of the line, once | Asking the signed group and then the named one took two rounds, and the first rested on one store's word. |
| An unclaimed record | Left out, unless a store is frozen for it | Always leaving it out hides a record that a recovery has put back. |
| A volume of a lost cell | Left out, and its room stays taken | No cell will tell the stores, so freeing the room would overfill them. |
| A cell that does not answer | The command exits 3 | A row for each volume would wait one timeout for each. |
| No store of a replaced group answers | The command exits 3, while the config lists any of them | An empty list would let the next zone be drained under a volume that only those stores know. A group's first plan drops no host yet, so it goes ahead. |
| A renamed zone | A group's zone follows its members' entries | Refusing the plan would leave no way to rename. |
| A newer key (Z404) | It signs once two zones name a group that this plan has | Waiting for the head's key to rise never ends for a program that only reads. |
| That, if the head's key is retired | Refuse too, and offer `--any-group` | Only the operator can tell a thief's group from a drain that this directory has missed. |

## What is left

A manifest that was signed elsewhere and never launched is in no store, so only a merge reveals it. A volume that the register lacks altogether is not
checked when a newer key first signs it, and only the enclave's rule protects it then.

## Cost

A count has three more round trips to each store, and one more for each 64 volumes. Over 256 volumes on six hosts, `volume copies --fewer-than 3` took 0.28 to
0.33 s in 0.7 and 0.33 to 0.39 s now, with 0.21 and 0.25 s of CPU. That is four runs each, on a shared machine at a load of 60, and the new build was the
less optimised. `stores outdated` now counts every volume of a group that has ever changed, so it and a second `stores plan` need those volumes' cells.
