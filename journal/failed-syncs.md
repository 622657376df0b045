# Failed syncs

## The problem

After a failed writeback Linux reports the error once, marks the pages clean, and goes on serving them. The next `fdatasync` succeeds. Release 0.2 ended an
instance at a failed sync, and thought that enough. But its next launch read the same file, synced it "successfully", and removed the older ones. On a thin disk that was full
for a moment, 8 of 32 volumes were `corrupt` after a remount.

No test saw it, because the modelled disks had only two states, synced and not yet synced. They now have a third: readable, and never to be written. With it, the old code
(kept as the planted bug `UnsyncedCheckpointTrusted`) loses a volume in the SDK's own tests and in the simulator.

## Every place that trusted a file

| Place | Finding |
|---|---|
| A small checkpoint | The head reached its fingerprint before its sync ended. This lost the volumes. |
| A boot on a copy, in the store and in the bare API | Its sync fails, the supervisor restarts it, the second sync succeeds, and new writes rest on nothing. |
| Two threads that sync one directory | They shared one open file, so one could take the other's error. This was so in the volume and in the node's log. Each change now opens the directory for itself. |
| A draft of the bare API | The program held a duplicate of the descriptor that the SDK synced, and two drafts could sync one log at once. |
| The node's log otherwise | Sound. After any error it starts a new run in new files, and removes the old ones only when that is synced. A test now fails each of its syncs. |
| The operator's files | Contents were synced before they got their name. A machine's secrets, and a name whose directory failed to sync, stayed behind and looked done. They are now removed. |

## The checkpoint

| Option | Verdict |
|---|---|
| Record it afterwards, with an empty write, like a large one | The head of a small idle volume would move by itself, and a copy taken just after an ack would be stale |
| Sync it first, and then the log | One write in 256 would wait for two rounds of syncs |
| **Sync both side by side, and advance when both are done** | Chosen. The format and the counters stay as they were |

Volumes that 0.2 left in this state cannot be told from sound ones without a new format version, which would keep a program from going back to its last build. So every launch
replaces a small checkpoint with its first write. That saves the volume if the older files are still there, and also if they are gone and the cache has not been emptied. It cannot help once both have happened.

## The copy

| Option | Verdict |
|---|---|
| Write the files again at every boot | Up to 768 MiB written for each restart, and no limit for the bare API |
| Compare the cache with a direct read | A cold read of everything at every boot, and not every file system has it |
| Leave a marker when the sync fails | A full thin disk hangs first, so the launch is usually killed inside that sync |
| **Make a marker before the sync, and remove it after** | Chosen. It costs a boot one empty file |

The files are then copied and renamed, since a restored file is often not the enclave's to write. **The first version was wrong:** it took the marker of a boot that was merely
running beside it for a failed one. Launches that raced in one directory then replaced each other's files, and a test of just that race failed. A marker is now locked while its sync runs.

Two gaps remain. A boot that is paused between its failed sync and its exit still holds its lock, so a second boot in that moment passes it over. And a launch that is fenced while it copies
can replace a file under its successor, which then ends with `io` and boots again.
