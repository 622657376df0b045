# An offline directory never learns of a move that it signed

Status: open
Found by: a tester of the operator's tools

**How it showed.** A move was signed in an offline copy of the mesh directory, and submitted from another, which was merged back with `--trust`.
The offline copy went on signing for the old cell. Its manifests could not boot once that cell had stopped, and its orders were refused. Nothing was lost.

**Cause.** A register does not say how often a volume has moved, so a merge cannot tell which of two cells is the later.

**Not built.** A move number in each entry would mend it, but changes the register's format. Noting a move when it is signed would be wrong
for one that is never submitted. Comparing where each entry came from fails once a volume has gone round three cells.

**Way out.** Take the key's own mesh directory to the network, and run `order submit` there.

**Expected to fail.** `known_issue_an_offline_directory_learns_of_its_move_from_a_merge`, in `crates/cli/tests/cluster/cells.rs`.
