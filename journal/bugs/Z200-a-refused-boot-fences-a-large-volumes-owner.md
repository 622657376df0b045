# A refused boot fences a large volume's owner

Status: open
Found by: the simulator's seeds with spills, in about one of 600

**How it showed.** A boot fenced a busy owner, and was then refused for its disk. In seed 45 it was a promoted standby on a copy, whose host may show it any files.
In seed 2112 it was a clone in the owner's directory, after a segment had been damaged. The other seeds have not been read.

**Cause.** Not yet found. Seed 45 may be the checker's fault, since a host can spoil a copy after the fence. For seed 2112, look at `may_be_replaced` in `DiskCheck::judge`, which lets a look with unsound segments count towards a fence.

**Until it is fixed,** the seeds with spills pass over this one kind of violation, and so over any later violation in the same seed.

**Expected to fail.** `known_issue_a_boot_that_is_refused_fences_no_owner_of_a_large_volume`
