# A revocation exited 0 and skipped a cell

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** `order revoke-machine` succeeded, and the machine went on writing in a second cell. Either the directory
lacked that cell's charter, or the shell had exported `TALLYGUARD_CELL`.

**Cause.** "Every cell" meant those with a charter here, and the variable could not be told from the flag.

**Fix.** The variable no longer narrows `revoke-machine`, `root enrol`, `events` or `volume list`. Those, a founding and the
signing of new names fail if there is proof of a cell that they cannot use: its charter, its signed answer, or
[another cell's record](A16-an-old-directory-makes-a-second-volume.md). A revocation goes to the cells that it can reach
first. It then also fails for a listed cell with no charter, unless most of its voters attest that they wait to found it.
An unsigned status would not do, since one host could give it, and a recovery node says the same.

**Test.** `a_revocation_passes_over_no_cell`.

**Cost.** While a cell is listed and its nodes have not started, a revocation exits 3, though the others have obeyed it.
Scripts that narrowed those four commands by the variable need `--cell`.
