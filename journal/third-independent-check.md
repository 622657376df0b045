# The third independent check

A model that had written none of the code checked the new succession rules, keys that name their mesh, order numbers, halts, moves,
limited keys and events. It followed [the second check](second-independent-check.md), and again looked for rare sequences that an
operator takes. The machine was shared, at a load of 80 to 100.

It found no rollback, fork or lost revocation. It found one way to be stuck, and advice that would close a healthy cell.

## What it found

| Fault | Found by | Fix | Test |
|---|---|---|---|
| **A restored mesh directory could not recover a cell whose hosts were honest.** A directory learns of a later identity when a holder refuses its plan. But honest hosts delete the replaced identity's logs, so there was no plan to refuse. The error said only that no machine had a log. The model missed it because its hosts keep every old file. | The random operator below, in each of its three runs | `root report` leaves a holder's record in the directory, and the error names it. The directory also takes the later charter's floors. | `an_old_directory_stops_no_serving_node_and_is_mended_by_the_holders_alone` |
| **From an old directory, `recover` told the operator to kill the nodes of the successor that was serving**, and to copy the old charter over theirs. `recover halt` said "make sure it is off", and `status` said that there was no majority. | The same | Each refuses if a later identity answers. `status` says that the nodes run another identity. A plan that can be drafted is never refused for this, so no host can block one. | The same |
| `order withdraw` said that a revocation "never took effect, and now never can", while it was still pending for the next recovery. | Reading | The command says so, and names the file. It does not delete it, since the withdrawal may be meant for another order. | `a_withdrawn_revocation_is_not_called_void_while_a_recovery_would_carry_it` |
| If a founding was cut off and begun again from another directory, the first directory signed manifests for its own identity with only a warning, though the other one answered. | Reading | That is refused too. | `nor_does_the_directory_of_a_founding_that_was_begun_again_elsewhere` |
| A node counted its own pause as its peers' silence. See below. | A test that failed twice | It leaves out any gap of 500 ms in its own running. | `an_order_gets_its_receipt_though_the_whole_cell_is_paused_past_every_timeout` |
| Nothing said that enrolling an outside signer's key on two laptops makes two records, which is as bad as a copy. No tool can detect it. | Reading | `root enrol` and the manual say so. | |

## Can a freeze fail to end?

`a_volume_stays_with_the_program_that_it_was_given_to` twice got no receipt in 30 s. By reading, a freeze always ends: each voter resends
its report until the applied state shows it, and a leader drops a repeat only within the term in which it proposed the first.

That test stops every node while it copies their disks, and lets them run for 100 ms in between. A copy took 70 to 210 ms, and takes longer
when the machine is busy. We lengthened the pause, with the doubling wait for each answer already in place:

| Extra pause | `order set-program` |
|---|---|
| None | 1.2 to 1.5 s |
| 400 ms | 4 s |
| 900 ms | 8 to 23 s |
| 1,300 and 2,200 ms | No receipt in 30 s |

So the old fixed wait of 2 s would have been overrun well below a second's pause, which fits the errors that were seen. We did not catch one of the
original failures in the act. Past a second, each node woke to find every peer silent, dropped its links and held an election, which the next
pause undid. That is now fixed, and the test is unchanged.

## What held

- **A random operator**, on real processes. It ran `plan`, `root sign` and `apply` from two laptops, killed them or failed them with `EIO` at a random
  `rename`, `fsync`, `unlink` or `mkdir`, restored and merged directories, and restarted nodes between steps. Then it followed `recover` to the end, and checked the
  last acked write. After the fixes, 41 such recoveries ended with nothing lost, 20 of them on a mesh that 0.2 had founded and recovered. Its hosts were honest.
- **Outside signers**, with OpenSSL: a founding by 0.2's commands, two rival plans of one generation, and the confirmation.
- **The reproducers of the known faults** in recovery, moves, limited keys and events. Three needed more than the second signature, each because of a
  rule that the design demands: there is no `KEY.succession`, each floor has its own file, and holders of 0.1 have no record and so need a waiver. One failed
  once because it read the `ready` line of the previous `dev`. A forced delay gave the same error, and it passed six times with that file removed.
- **The set-up guide of 0.2** runs on today's binaries with only its ports changed.
- **The fault tests that their authors had changed** are as strict as before, with one exception. A runbook's test no longer checked that `recover plan`
  refuses in an old directory. It does again.

## Programs of earlier releases on a new mesh

We weighed [this decision](keys-name-their-mesh.md) again, and kept it. An old program accepts only a delegation that names no mesh, and any such
delegation holds in every older mesh with those roots, which is the fault itself. No deployed program stops: it runs on its own upgraded mesh and on `dev`. The
one trap is a routine change of signing key on an upgraded mesh, and `signer new` and the changelog both say to rebuild first. On a new
mesh a program of 0.2 exits 5 with `not_attested`, and its message does not name the cause. The tools now do.

## Left as it is

- With one signature, nothing stops a host and a second directory from finishing an abandoned founding. No existing manifest boots there.
- A cell below level 3 keeps no guards beside its tips and no second copy of takeovers, so those two fixes begin once every node is upgraded.
- Any order voids the roots' halt order, even a limited key's. The roots can still have the nodes stopped.
- A move waits one second for each answer from its new cell, so it does not end while every commit there takes longer.
- A `floors.json` of 0.2 can still be overwritten by a merge, until this release first records a floor or drafts a plan in that directory.

## A second reading of these fixes

Another model read the fixes above, and [the cell's](checking-the-cell.md#a-voter-alone-in-its-term), and ran every reproducer of wrong answers, lost data and stopped cells on a release build. All passed.

| Finding | Fix |
|---|---|
| Half of the fix for pauses could never run. The core's clock moves at most 20 ms in a step, so its failure detector never saw a gap of 500 ms. The links' half does the work. | That half is removed. |
| A pending revocation whose directory failed to sync kept its file, and the repeated command took that for durable. | The command writes it again. |
| The manual's merge follows a refused plan, and could still overwrite a `floors.json` of 0.2. | Drafting a plan splits that file first. |
| `manifest program` only warned when the cell did not answer. | [It refuses](succession.md#what-was-chosen), unless the key or the operator knows the identity. |

## Not reached

The simulator's new operator was checked only through its planted bugs' tests, which were read. No real HSM, hostile host or second cell took part in the random
runs. Nothing was run at 40,000 volumes, and the fuzzers and models were not run again.
