# Healing a volume from memory

**The problem.** Release 0.6 promised to ack nothing after damage to a running owner's files. It ended the owner, which did not save the volume: the
only sound copy of a key-value state was in the memory that it wiped. [Keeping that promise](damage-under-an-owner.md) took fanotify, or a read of the whole
log at each append (87 to 110 ms at 256 MiB), and X442 still broke it.

**The choice.** The owner writes its state afresh. Finding damage late then costs nothing unless the owner ends first, so the cheap checks are enough.
[The format](../crates/program/sdk/src/format/volume-format.md#healing) has the steps. A healing reuses the checkpoint of writes that go into no log, so no format changed.

## What the first design lacked

The design was "confirm, hold back acks, checkpoint, new log, advance". Reading the code round each step added these.

| Found | Rule |
|---|---|
| A boot refuses a file whose header is damaged, even if no head needs it. A program that was killed just after its ack would not boot. | Callers hear of the ack only once the old files are removed and the directory is synced. |
| If each attempt took a counter, a full disk would use up the window of 16,384 in nine hours. Reads would also wait for that counter. | Attempts share a counter, which is taken only at the advance. |
| A file's salt comes from its name, so a second attempt would have repeated GCM nonces. | Each attempt renews the salts. |
| With over 16,384 writes waiting, no one advance reaches the state in memory. | The checkpoint takes the window's last counter, and empty records follow. A crash between them shows writes that were in doubt, which is allowed. |
| While writes wait, an owner sends no new request, so the confirmation never came. | A healing's question always goes out. |
| A standby raised its alarm within two looks, up to a minute before an idle owner's check. | It waits while the head is one that it has verified and that has an owner. |
| `close` timed out, and its caller then exited with the only copy. | A close that has found damage does not time out. |
| Cheap checks each minute would never find damage that the last append hid. | That check also rereads a log that has grown. |

## Options that were not taken

| Option | Why not |
|---|---|
| Remove the damaged files first, for their room | The damage may be harmless: a copy with the same bytes, or a file that a checkpoint was replacing. The simulator catches it as a planted bug. |
| With no room, serve reads although a write waits | The table shows that write. A later success promises that it was acked, so it cannot be undone, and to ack it would be a known lie. New writes are refused instead, so that none comes to wait. |
| Reread every file each minute | A host with a thousand idle volumes would read them all from its disk, for ever. |
| Let a boot pass over an old file with a damaged header | It cannot be told from another volume's file. The owner renames it before the advance instead: see below. |
| Tick idle volumes | Ten wake-ups a second for each. The link's thread already has a timer, and calls once a minute. |
| Record a healing in the cell's events | It needs a new kind of request and a new level. The program's standard error names the file, which the cell could not. |
| Have a promoted standby heal from its own memory | It would claim before any disk held the state. That claim would fence an owner that can heal, or make a sound disk elsewhere stale. It is refused, as a cold boot is. |

## What a second reading changed

| Found | Rule |
|---|---|
| A crash between the advance and the removal left a file that stopped every boot. And the removal went by name, so it could [destroy another volume's file](bugs/Z41-a-healing-removed-another-volumes-log.md). | The owner remembers each file's header, and renames one that has changed before it advances. No boot could have used that file, so this harms no head. Passing over such files at the boot was simpler, but would have let a volume boot among another's files. |
| With no descriptor, or no right to write, the owner ended with the only copy. | A healing waits for those as it does for room. Only an error that speaks against the disk ends it. |
| A close that found damage during an outage hung, and said nothing. It may only have been fenced. | It still waits. 80d9f6d9 made it time out for the mesh's silence, with an error that said to keep running. But most programs exit when `close` fails, and so lost a volume that the wait would have saved. The instance does keep itself alive if the close is dropped. |
| [A close ended on a failed trim](bugs/Z40-a-close-ended-on-a-replaced-log.md), before it had looked for damage. | A trim that fails looks for damage first. |

## How it is checked

One seed in eight of the simulator hides files, or flips their bytes, under running programs. If a program ends before it has healed, its host undoes the
damage, and the volume must boot as ever. So no excuse for a lost volume was needed. Four planted bugs are caught: a healing with no confirmation, one that
removes the old files first, an ack before they are gone, and a close that reads nothing.

Two of the first 14,400 seeds failed. In 3076 a `destroy` cut a healing short, and so released acks beside the damaged files. It now does that only if no
write waits. In 6356 the judge was wrong: a fenced instance saw its successor's damaged header, and rightly took it for another volume's file.
