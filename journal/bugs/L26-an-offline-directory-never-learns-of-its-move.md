# An offline directory never learns of a move that it signed

Status: partly fixed; the rest is open as [Z1142](Z1142-a-merge-misorders-moves-of-an-earlier-release.md)
Found by: a tester of the operator's tools

**How it showed.** A move was signed in an offline copy of the mesh directory, and submitted from another, which was merged back with `--trust`.
The offline copy went on signing for the old cell. Its manifests could not boot once that cell had stopped, and its orders were refused. Nothing was lost.

**Cause.** A register does not say how often a volume has moved, so a merge cannot tell which of two cells is the later.

**Fix.** Each entry says when its volume moved, and a trusted merge takes the later move. [The journal](../floors-in-many-cells.md#which-move-is-the-later)
has the options. A shard holds the time only once the cells are tagged.

**Test.** `an_offline_directory_learns_of_its_move_from_a_merge` and `a_trusted_merge_takes_the_later_move_and_names_each_volume`.

**What failed.** Keeping the times in a copy of each shard until then. That brought [X296](X296-a-merge-undid-a-move.md), and was undone.

**What the tester of that work tried, before any later mending.** If 0.5's tool makes the later move in an untagged mesh, a merge of an older copy now undoes that in the register (X296).

**A first move needs no time.** An entry that has never moved is older than one that has, so a merge takes that: `an_untagged_offline_directory_learns_of_a_first_move`.
Between two that have both moved, either may be the later, since a volume can go round.

**What the tester of the latest fix tried, before any later mending.** Only read.

**Why the entries alone cannot tell.** After A to B to A, one register says "in A, from B" and the other "in B, from A". After A to B to A to B they say the same, and the other is the later. Any further field in a shard
shuts out the tools of release 0.4, which alone create volumes until the cells are tagged.

**Fix of the later moves.** Until then the times are in `volumes/move-times.json`, each with the two cells that it describes. A merge orders two moves only if both times still match their entries,
so a move by an earlier release's tool is usually only named, and not undone as in X296. It can still be undone if it repeats the move whose time was noted, and the move after it is left out (Z1142). The tests are `an_untagged_offline_directory_learns_of_a_second_move` and
`with_no_tags_a_merge_takes_a_later_move_and_undoes_none_of_an_earlier_release`.

**Cost.** In an untagged mesh, each command that moves volumes rewrites that file, at about 200 bytes for each volume that has moved.

**What the tester of its fix in 0.8 tried.** In a mesh that 0.4 founded, merges took the later of the new tool's moves. They left one out if 0.4's tool had moved the volume before, and undid a move that 0.4's tool had repeated (Z1142).
