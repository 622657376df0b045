# `volume verify` gives no verdict on a bare volume

Status: open

Found by: a second reader of the manual

**How it shows.** P83 says that it judges a disk as a boot would. On a bare volume's disk it exits 1 with no verdict, since
[B02](B02-verify-called-a-bare-disk-missing.md). Release 0.3 called every such disk `missing`.

**Why no fix is possible.** A bare volume's digest covers the bytes that its program gives to `sync`, which the program's loader computes
from files in its own format. Two programs can differ on the same files and the same head, so no verifier that lacks the loader can
answer for both.

**Test.** `known_issue_verify_does_not_judge_the_disk_of_a_program_that_keeps_its_own_files`, in `crates/cli/tests/cluster/examples.rs`.

**Weighed.** A launch of the program itself that runs its loader and stops before the claim. `Boot::open` has no result for that, so the SDK would have to end the process, and a program of 0.5 would ignore
the request and take the volume. It is a new command, and leaves `volume verify` as it is.
