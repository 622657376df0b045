# With a segment missing, an owner acked writes that no boot could read

Status: fixed
Found by: the checker of the promises

**How it showed.** A segment of a volume with one copy was deleted. The owner warned, and acked a new key. Every boot was then refused, with `--check-later` too.

**Cause.** The check of lengths is all that keeps such a boot off a half-finished copy, and it could not tell one from the true directory.

**Fix.** An owner that the mesh has confirmed makes an empty file `SEGMENT.lost` for a segment that is missing or short. A close looks for such segments too. The check of lengths passes over a segment with that note. If the owner was killed first, the refusal says how to make it.

**Test.** `an_owner_notes_a_lost_segment_so_that_its_directory_boots_with_checks_later_and_no_other_does`

**Cost.** A close takes one `statx` for each segment.

**Rejected.** A file of zeros under the segment's own name. The next `rsync` would copy it over the sound file in a backup.

**What its tester tried.** A segment that was deleted just before a close got its note, and a boot with `--check-later` read the new key and gave no wrong value. After SIGTERM, which `kv` does not catch, the note must be made by hand, as the guide says.
