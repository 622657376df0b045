# A merge misorders the moves of a volume that an earlier release has moved

Status: open
Found by: a tester of the operator's tools

**How it shows.** Only in a mesh with no tags. The register ends with the wrong cell for the volume. Nothing is lost. Each case showed in 3 runs of 3, and not with this release's tool alone.

- Release 0.4's tool once moved the volume. A later move is signed offline and submitted. The merge says `LEFT OUT`, and the offline directory keeps the old cell. Release 0.7 does this too.
- This release moves the volume from A to B, another directory moves it back, and an earlier release's tool moves it to B again in the first directory. A merge then takes the other directory's older move.
  This came with the fix of [L26](L26-an-offline-directory-never-learns-of-its-move.md). Release 0.7 leaves that move out, and names it.

**Cause.** `Register::unite` needs the times of both moves, and an earlier release notes none. `MoveTimes::of` compares only the two cells, so an old time matches a repeated move.

**Fix.** None was tried, for lack of time. Noting the entry that each move replaced would mend the first case, but is ambiguous after a round trip. The order's number in the source cell may settle both.

**Tests.** `known_issue_a_merge_takes_a_move_that_follows_one_of_an_earlier_release` and `known_issue_a_merge_keeps_a_move_that_an_earlier_release_repeated` are expected to fail.
