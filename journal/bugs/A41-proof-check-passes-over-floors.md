# `proof check` passed over floors that it could not reach

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** With a `--mesh` that was not there, or a `cells/main` that linked to an unmounted share, it accepted a
revoked machine's proof with no warning.

**Cause.** `is_dir` and the listing of a directory took every error, and a link to nowhere, for absence.

**Fix.** `document::exists` is false only if nothing is there, and every look at the mesh directory goes through it. A named
mesh directory must exist, and an empty directory of a cell is taken for a mount point. Of the same kind: manifests are
now synced, the register is synced even if unchanged, and a key that cannot write its memory says so. `Path::exists`
remains only in `dev`, and in the search for a node's image.

**Tests.** `a_deletion_proof_is_checked_offline_and_any_change_to_it_is_caught`, and
`a_link_to_nowhere_is_never_taken_for_an_empty_directory`.

**Cost.** One sync for each manifest. An exported `TALLYGUARD_MESH` that names no mesh directory now fails the check.

**Seen to fail.** Both tests with `Path::exists` put back, and the first with the check of a named directory taken out.
