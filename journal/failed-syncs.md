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

The files are then copied and renamed, since a restored file is often not the enclave's to write. It took three versions.

| Version | What was wrong |
|---|---|
| Any marker is a failed sync | Launches that raced in one directory replaced each other's files. |
| A marker is locked while its sync runs, and a locked one is passed over | A boot that was paused after its failed sync still held its lock, so the next boot trusted the file. A fenced launch could still replace a file under its successor. And a boot with no room for a marker synced anyway, which used up the error and left no trace. |
| **Any marker is a doubt, and the marker is also the right to replace a file** | Chosen. It needs no lock. |

The first version had the right rule, and the fault was in the replacing. Now a copy is made first, and is renamed only if a marker that was listed before the claim is still there. A claim is
conditional on the epoch, so a successor has listed those markers too. It removes them and then every copy, and a rename of a removed copy fails. Whichever launch finishes first has done the work for both.
Waiting for a locked marker was rejected, since a paused process would block a takeover. So was writing in place, which a read-only file forbids.

`test_power_cuts.py` stops real programs after a failed sync, and at each step of the copying.
The second version fails all three of those tests. A test that fails each sync of the set-up commands found that a machine's secrets were still left behind.

## On a real disk

Ext4 ran on a loop device over a sparse file in a small tmpfs. With the tmpfs full, eight volumes were copied in and booted, and each boot's sync failed. With room again, each took a write,
and the disk was then remounted. Release 0.2 had acked all eight writes, and all eight volumes were `corrupt`. Today's code had all eight, with their writes.

## Since release 0.8

The marker turned out not to be enough, and boots now [read from the disk](reading-from-the-disk.md) after all.
