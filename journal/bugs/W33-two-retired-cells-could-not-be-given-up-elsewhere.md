# A second workstation could not give up two retired cells

Status: fixed
Found by: the tester of volumes and several cells

**How it showed.** Both were stopped, and each one's `cell give-up` waited for the other.

**Cause.** A trail through a cell that was still in the config needed its answer.

**Fix.** A trusted merge marks a retired cell that the copy has given up. `cell give-up`, and nothing else, then reads its saved redirects.

**Test.** `silent_retired_cells_are_given_up_only_after_a_directory_that_heard_them`, in `crates/cli/tests/cluster/placement/giving_up.rs`.

**Cost.** One more empty file.

**What its tester tried.** The first script passes. A retired cell could be given up after its nodes had restarted and after a recovery, and not while it was silent.
