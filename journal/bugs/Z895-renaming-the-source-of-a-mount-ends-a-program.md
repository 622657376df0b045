# Renaming the source of a mount above a volume's disk ends a container's program

Status: open
Found by: two testers of the fix of Z890 and Z891, which brought it

**How it showed.** The volumes' disk was mounted below a bind or a Btrfs subvolume, whose source was then renamed. After the next mount on the machine, a write ended with `io`. Nothing was lost, and a new container booted.

**Cause.** A mount is now known by its device, root and point, and the kernel rewrites the root at a rename.

**No fix has been tried.** Leaving the root out would hide a swap of one subvolume for another. A line with the same id, device and point could be accepted as well.
The fix that brought this stays, since the bug that it ended lost writes.

**Test.** `known_issue_renaming_the_source_of_a_mount_above_the_directory_replaces_nothing`, on made-up tables of mounts.
