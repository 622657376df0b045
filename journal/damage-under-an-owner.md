# Damage under an owner

This was release 0.6. [Healing](healing.md) has replaced it.

An owner must ack nothing once its files can no longer boot. A closed file's change time shows any write. A log's does not, since the owner's own appends move it.
The first fix asked fanotify who wrote, and assumed the best where it got no answer: under a limited key, in a container, and past 128 programs of a user.
X102, X303, X307, X330 and X350 all came from that mechanism.

## The rule

The owner has the hash of every byte that it has synced. A file that has changed is compared with that hash before the next ack. fanotify can only spare that read, by
saying that no other process has written. So its lack loses nothing, and the tests run both with fanotify and under a filter that denies it.

The median time of a small bare append, in three alternating runs of a dev build on a crowded machine:

| The log has | With fanotify | Without |
|---|---|---|
| 2 MiB | 1.8 to 8.0 ms | 5.7 to 8.4 ms |
| 32 MiB | 3.9 to 8.6 ms | 24 to 28 ms |
| 256 MiB | 5.0 to 5.9 ms | 87 to 110 ms |

A limited key's filter now allows fanotify with no path, so that it watches only files which Landlock has let the program open.

| Option | Why not |
|---|---|
| Always read the whole log | A store's log can have 256 MiB, and a bare one any size. |
| Only read a piece at each write | The owner acks on until the piece comes round. It stays, for [what fanotify does not see](bugs/X442-unreported-damage-to-an-idle-log.md). |
| Heal by a checkpoint | The damage must first be found, and a bare owner has no copy of its state. |
| inotify | It does not say who wrote, so each open backup would count. It has the same limit of 128, which relays and systemd need too. Its watches take a path, which neither Landlock nor a filter governs. |
| A write lease | A paused owner would block its successor's `open` for 45 s. |
| A read lease | The kernel refuses it while the owner has the file open for writing. |
| A read-only mode | It does not stop root, and a mirror's `cp` could not update its copy. |
| Refuse to boot without fanotify | Programs that ran under 0.5 would not start. |

## Bytes that the SDK has not seen

A bare program writes to its files by itself, and the SDK first sees the bytes at `sync`. Take two runs. In one the program writes *a*, and another process changes that to *b*.
In the other the program writes *b*. The file is the same in both, and the SDK cannot interpret `state`. So only the kernel's report can tell them apart, and it has two limits:

- `touch -m` gives the same report as a write. The sync fails, since a stop is better than a loss.
- An unprivileged listener gets no process ids. A process that opened the log before the last read of the reports is then like a child that was given it, after any backup. Counting
  opens ended owners under plain backups (X330), so it passes.

| Option | Why not |
|---|---|
| Give a new file no name until its sync | `O_TMPFILE` is absent on NFS and older overlays, and it does nothing for a log. |
| Have the program write to a private file, and copy that | Each open file would take twice its room. |
| Look in the new bytes for what `Key::seal` returned | A program may use its own cipher, or frame its messages. |
