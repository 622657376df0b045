# An owner that is replaced or terminated just after an ack leaves no proof of it

Status: open
Found by: a tester of the recovery fixes

**How it showed.** A vault with three copies deleted a key, and a second launch took over within a second. That one only read, and closed in good order. A recovery from old disks then lost the deletion.
The volume booted beside three true stores, and the key signed. A SIGTERM within the second does the same, with one copy or three.

**Cause.** It is [Z419](Z419-the-last-ack-had-no-proof.md) by another route, so release 0.7 has it too, and no fix brought it. Stores refuse the proof of a deposed owner. A launch proves only its own acks, so the gap lasts until the next write.

**What a fix needs.** A launch whose boot finds no record that names its head should leave the proof itself. Three ways were weighed by reading. None has been built, so none has been shown to fail.

| Way | What stands in it |
|---|---|
| An ordinary empty write | It moves the head, so a launch that only reads would make a backup stale. A boot with copies fetches nothing past the head, so it sees no proof, and would write every time. |
| A new log with a proof in it | A log's first record has an inventory, so stores take it for one that may yet be acked. The next write follows it, and no store mends past the head. |
| A new log with only its header, removed before the first write | This looks best, and is small for one copy. Stores would have to take and keep a log with no record. A launch that only reads must still work on a full or read-only disk. |

**Test.** `known_issue_a_later_launch_proves_the_last_ack_of_an_owner_that_left_no_proof`
