# `proof check --authority` believed a revoked machine's proof

Status: fixed

Found by: the tester of the services. It is in release 0.5.

**How it showed.** The manual's command exited 0, though the revocation lay in `floors` beside the file that it named.

**Cause.** There were two loaders of floors, and each took a missing folder for no revocations. `Expected` had no floors at all.

**Fix.** One loader, in `tallyguard-channel`, serves both commands and all three languages. Missing floors are an error, unless `--no-floors` or an empty folder waives them.
With `--authority` the current directory plays no part, and another mesh's directory is refused. `Expected` needs `floors`, and makes the check for everybody.

**Tests.** `a_deletion_proof_is_checked_offline_and_any_change_to_it_is_caught` in `crates/cli/tests/cluster/proofs.rs`, and `a_client_takes_no_mesh_directory_for_one_without_floors` in `crates/cli/tests/cluster/https/attesting.rs`.

**Cost.** A client that had only `authority.json` needs the folder too, and code that builds an `Expected` needs one more field.

**What its tester tried.** Their scripts pass, and reading the code gave no further way in. No variation was run.

**P87.** With only the proof and `authority.json`, the check works at any later time, given `--no-floors`. The flag does not make it ignore floors that are there.
A proof has no time that a thief could not forge, so a revoked machine's earlier proofs are refused too, as 0.5's manual says of every client that has the floors.
