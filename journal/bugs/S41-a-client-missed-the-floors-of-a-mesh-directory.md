# A client of the channel missed the floors of a mesh directory

Status: fixed
Found by: a model that read `Trust::load`, and then ran `attest --authority` against a limiter

**How it showed.** A client believed a launch that a floor shuts out, with no warning, though `attest --mesh` refused with the same directory. Revocations take the same path,
so a thief of a revoked machine could have passed.

**Cause.** The client read only the folder `floors` beside `authority.json`, and took its absence for no floors. The output of `config export` never has that folder. A workstation's
directory has pending orders, and those of releases 0.2 and 0.3, only under `cells/`.

**Fix.** It reads each cell's floors too, and refuses an export that has not been given `floors`.

**Limit.** A client that gets a copy of `floors` alone still lacks those orders. The manual now says to add the cells' files.

**Test.** `a_client_takes_no_mesh_directory_for_one_without_floors`.

## The folder alone

That limit is gone. Each order for a floor or a revocation also writes `floors/cells/CELL.json`, with all that the cell's folder holds, before any node is asked. A client
reads those, and [refuses to go without the folder](W8-proof-check-read-no-floors.md). A pending file that is deleted by hand stays in that copy until that is deleted too, which only makes clients refuse more.

**Rejected.** A command that writes a client's folder. Those who went on copying `floors` would have stayed exposed.

**Tests.** `the_folder_that_clients_get_has_a_revocation_that_is_only_pending` in `crates/cli/tests/cluster/https/attesting.rs`.

**What its tester tried.** A client refuses a machine whose revocation the new tools made pending. It still believes one that 0.5's tools made pending, and any pending one if it also has an older copy of `cells` (X104).
