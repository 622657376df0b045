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
