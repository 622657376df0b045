# `volume verify` gives no verdict on a bare volume

Status: partly fixed (`run --verify` gives the verdict, and `volume verify` cannot)

Found by: a second reader of the manual

**How it shows.** P83 says that it judges a disk as a boot would. On a bare volume's disk it exits 1 with no verdict, since
[B02](B02-verify-called-a-bare-disk-missing.md). Release 0.3 called every such disk `missing`.

**Why no fix is possible.** A bare volume's digest covers the bytes that its program gives to `sync`, which the program's loader computes
from files in its own format. Two programs can differ on the same files and the same head, so no verifier that lacks the loader can
answer for both.

**Test.** `known_issue_verify_does_not_judge_the_disk_of_a_program_that_keeps_its_own_files`, in `crates/cli/tests/cluster/examples.rs`.

**What was built.** The runbook for `mesh_behind` needs a verdict, and the only other check took the volume over. `run --verify` launches the program itself, whose boot runs the loader and ends the process
before any claim. The agent's address is inside that setting, so a program that ignores it cannot reach the mesh. Success has an exit code of its own, so a program that merely exits 0 proves nothing.
`a_program_that_keeps_its_own_files_judges_its_disk_and_claims_nothing` tests it.
