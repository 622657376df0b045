# Removing a damaged file locked a mounted volume for good

Status: fixed
Found by: a tester of mounted programs

**How it showed.** One byte of a segment was damaged, within a large log. `--check-later` still read the other files. After `rm` of that log, every boot ended with `corrupt`, so no sound file could be read again.

**Cause.** A boot had to finish each removal, and each step of a removal searched for the next block. That search read the old values of blocks that were already deleted, and any failed read ended the file system.
A truncation, the search for marks, the record of the output and the key of the version could each stop a boot in the same way. A truncation to zero also read the first block, though it kept none of it.

**Fix.** A read is now vital or optional, and all of those are optional. A step whose search fails deletes the next blocks blind. It knows where to stop, since a truncation's mark now holds the former size, which release 0.7 ignores.

| What cannot be read | What happens |
|---|---|
| Blocks that are to go | They are deleted blind. After 1 GiB of that, which takes a large hole, the mark stays for the next boot. |
| The marks | The boot goes on. In that launch a file grows only over blocks that it has just deleted, so no old byte comes back. |
| The output's record | The output begins again, with a note. |
| The version | The root's inode stands in for it. |

Keeping the sweep's place in the mark was not enough, since the damaged block can be the first of a step. Tidying in the background would have let a short launch, such as `rm`, end without ever freeing room.

**Cost.** One more lookup for each removal or truncation, in place of its last search.

**Tests.** `a_damaged_file_can_be_removed_by_its_launch_or_by_the_next`, `a_damaged_file_can_be_emptied_and_none_of_it_comes_back`, `a_boot_does_without_the_record_and_the_version` and `a_file_never_grows_over_old_blocks_whose_mark_cannot_be_found`.

**What its tester tried.** The first script passes, and a file with some hundreds of damaged bytes was removed. One that also ends in a cut write cannot be removed (Z604).
