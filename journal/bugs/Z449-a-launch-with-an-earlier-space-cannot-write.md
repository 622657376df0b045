# A launch with an earlier space takes the volume, and cannot write

Status: open
Found by: a tester of the stores

**How it shows.** A volume grew past its first space, and a standby with the first manifest took over. Even a deletion ended it with `io`, at each
restart.

**Cause.** `SignedSpace::inherit` takes more than the quota without a word, and `grow` then refuses every append.

**The fix to try.** Refuse such a launch before it claims. Recording the space in the inventory would change a format that stores of 0.7 parse.

**Test.** `known_issue_a_launch_with_an_earlier_space_can_delete_or_is_refused`.
