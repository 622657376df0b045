# An offline directory never learns of a move that it signed

Status: fixed, but open until the cells are tagged
Found by: a tester of the operator's tools

**How it showed.** A move was signed in an offline copy of the mesh directory, and submitted from another, which was merged back with `--trust`.
The offline copy went on signing for the old cell. Its manifests could not boot once that cell had stopped, and its orders were refused. Nothing was lost.

**Cause.** A register does not say how often a volume has moved, so a merge cannot tell which of two cells is the later.

**Fix.** Each entry says when its volume moved, and a trusted merge takes the later move. [The journal](../floors-in-many-cells.md#which-move-is-the-later)
has the options. A directory notes the time only once its cells are tagged, so a move from before that is still only named.

**Test.** `an_offline_directory_learns_of_its_move_from_a_merge` and `a_trusted_merge_takes_the_later_move_and_names_each_volume`.

**What failed.** Keeping the times in a copy of each shard until then. That brought [X296](X296-a-merge-undid-a-move.md), and was undone.
