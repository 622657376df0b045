# A cell could be proposed without the floors of one of release 0.1

Status: fixed
Found by: a developer, from a lead on `cell install` beside a cell of 0.1

**How it showed.** Beside a cell of 0.1, `cell propose` fails, since it needs every cell's floors. But after one order for a floor, which only became
pending, it went on without the floor that the cell enforced.

**Cause.** The tools take such a cell for one that is down, and then use its `floors/` if there is one. Release 0.1 recorded nothing there.

**Fix.** `cell propose` and a founding's `cell install` refuse beside a cell of 0.1, and say to upgrade it first.

**Test.** `no_cell_is_founded_without_the_floors_of_one_of_release_0_1`, in `crates/cli/tests/cluster/upgrade/from_0_1.rs`.

**Cost.** None beyond the refusal, which was meant already.

**Also tried.** `cell install` for the cell of 0.1 itself exits 3, as if that were out of reach, and leaves its charter as it is.
