# A parked cell on slow disks took over four seconds to resume

Status: open, but for the misleading line
Found by: the eleventh check, on a machine whose syncs took 0.2 to 0.8 s

**How it shows.** All five nodes got SIGTERM, with 4,807 records. They had a leader again after 0.5 s. But each one's first write of its log took 4.2 s, in which another
file on that disk was synced 13 times. Calls with a timeout of 4 s failed with `unavailable`. Nothing was lost.

Two of the nodes also logged that only a recovery opens the cell, between their own resumption and the third's, which came 40 ms later.

**Cause.** A resumed member starts a new run of its log before it votes. By the code, that takes twelve syncs in a row:

| Step | Syncs |
|---|---|
| The marker that excuses missing segments | 1 |
| The file of records and the checkpoint, each with its name | 4 |
| Deleting the old run | 1 |
| Two segments, each with its name | 4 |
| Removing the marker, and the first frame | 2 |

**Tried.** We shared three syncs of names, which made it nine. The log's own checks refused two of the three.

| Shared | Result |
|---|---|
| The first segment's name with the second's | The model found a power cut that leaves only the second. A log below level 5 then reads as damaged. |
| The deletion of the old run with the segments' names | A power cut and a damaged new checkpoint let the old run pass for the whole log. |
| The marker with the file of records | Nothing failed. One sync of twelve would have saved no call, so it was undone too. |

The rest of the order is what a full disk and a power cut need. A real cut would go on in the old run's files. But a file's name gives its key, and the host may have kept a frame that the last launch
wrote and never synced. Writing there again would reuse a nonce.

**Tried again.** We made the two segments before the checkpoint, to see whether their four syncs could overlap its four. The model found no bad power cut in that order, and only the test of one planted bug failed, which that
order hides. But eight syncs in a row would remain, so calls would still time out on a disk half as slow again. The segments would also need their 16 MiB before the old log gives up its room, which a nearly full
disk lacks. It was undone.

`known_issue_a_resumed_log_starts_with_a_few_syncs` is expected to fail. It counts eleven, with no old run to delete.

**The line is fixed.** A member took the new launches on other seats for restarts. For 10 s after it resumes it now says only that no majority is in reach, and both messages name parked voters.
Test: `the_first_member_to_resume_does_not_say_that_the_cell_stays_closed`.
