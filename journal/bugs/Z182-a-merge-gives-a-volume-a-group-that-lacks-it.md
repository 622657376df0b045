# A merge gives a volume a group that lacks it, or too little space

Status: fixed
Found by: reading `Register::unite`, and then on real processes

**How it showed.** Two copies of a mesh directory had the same plan, with two groups. Each signed one name, and chose a different group. The volume ran in group 1, and `config merge --trust` took group 2 without a warning.
`volume copies` showed no copies, and the next manifest's boot was refused with `missing`. No command signs for group 1 again. Seeding a new home from a copy of an old store's directory brought the volume back whole.

In the same merge, one directory had raised a volume's space from 100 MiB to 1 GiB, and the other had signed it for the group that replaced its own. The merge kept 100 MiB. The volume held 143 MiB, so under its
next manifest a write failed with `io`. Signing it with 1 GiB again cured that.

**Cause.** `unite` takes the greater of the two pairs of group and space. That compares the groups first, and takes any higher number for a successor.

**Fix.** The merge takes the greater space by itself. If the two groups are unrelated, it asks the stores of both which one the head names. If none can say, it refuses, and asks for one launch.

Two directories that have planned different groups under one number are still refused, and nothing is written.

**Test.** `a_merge_takes_the_group_that_the_head_names_and_the_greater_space`
