# Giving up the only cell forgot its revocations and retired keys

Status: fixed, but for a limit (what only an unmerged copy of the directory knows, where no fix exists)
Found by: a tester of the operator's tools

**How it showed.** The only cell had revoked a machine and retired a signing key. It was given up, and another was founded. There the
machine claimed and wrote a volume, and the key destroyed one.

**Cause.** A new cell took its floors only from the founded cells in the config. The runbook had the given-up cell's `floors/` deleted, and
a merge left them out.

**Fix.** A new cell starts with every floor that is on file anywhere in the mesh directory. The runbook keeps `floors/`, which has the
pending ones and those from earlier releases. A cell's whole directory is easily deleted, above all to use its name again, so each floor
that a cell takes is also written to the mesh directory's own `floors/`. A merge puts there, after its usual question, the copy's floors
that belong to no present cell.

**Rejected, on paper.** Writing pending floors to both places: taking a mistaken one back would need two deletions. Refusing to found a cell
while a given-up one's floors are unknown: the last copy may be gone, and an empty `floors/` does not survive version control.

**Tests.** Those that call `assert_next_cell_inherits`, in `crates/cli/tests/cluster/recovery/copies/births/given_up.rs`.

**Cost.** One new folder, and one more file for each floor. The next cell's node manifest and signing key must meet the lost cell's floors.
`cell propose` and `cell install` refuse an empty folder in `cells/`, as `proof` does.

**Limits.** A floor that was given from another directory is known only after a merge. If that comes after the founding, the merge prints
the order to give.
Until then the new cell serves a machine whose revocation had a receipt, against P59.

**Why no fix exists.** In one world another copy revokes a machine just before the only cell is lost, and in another it does not. This
directory and its key are the same in both, and the cell answers in neither. So the founding cannot revoke in one and not in the other. To refuse
in both would leave no way to replace a lost cell.

**The limit is shown.** Every founding lists it among the things that a signer vouches for, in `cell propose`, `root show`, `root sign` and `root request`.
After a late merge, `status` warns until the cell has the revocation. `the_signers_are_told_that_the_next_cell_lacks_what_only_an_unmerged_copy_knows`,
in the same file, checks both.
