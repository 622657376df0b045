# When a volume has healed from a lost disk

## The problem

An advance never expires. A hostile zone can take one honest receipt, hold the advance back, and land it once that store has lost its disk (Z401). The
volume is then in the hostile zone alone. Three copies of the head said nothing of that, so the count passed and the volume was lost afterwards.

## The rule

A lost disk's receipts are void once the head is a whole window past the first head that the new disk read. A claim jumps that far, and so do 16,384
writes. Until then `volume copies` calls the volume not healed, and `--fewer-than 3` lists it. Spares count too.

Each store owns the state, in `.history`:

- When its directory was begun. Only two things show that a directory was kept. One is the very file that the store last wrote, by its inode,
  its birth, and its two times being equal. The other is a history that an orderly stop has renamed to `.stopped`, with no `.history` beside it.
  In place, the file `seal` must also be unchanged, which shows [a backup that was written over it](bugs/Z574-a-stopped-mark-vouched-for-a-backup.md).
  Every other directory is new, even one of release 0.7. A volume whose label has gone is new by itself.
- The first head that it read of each volume since then, and any write that it has seen disappear.
- When it last read an epoch before the present one.

A store cannot tell a first disk from a second. And one that was down or slow first sees a new volume after its claim, just as a wiped one does. So a store
that has not outrun its doubt is cleared if its own zone, or both others, say that the epoch began after its disk did. Its own zone is enough, because
if that zone lies, it is the hostile one, on whose receipts nothing rests. Silence counts for nothing. Stores give ages, so no two clocks are compared.

## Options

| Option | Why not |
|---|---|
| A new runbook alone | The count would still say that all is well. |
| A store that starts empty counts as mending for a while | A lost spare leaves no empty holder, and no wait voids an advance. |
| Advances expire | It changes every frame, trusts a node's clock, and a hostile host picks a program of 0.7. |
| Stores copy each other's records past the head | Nothing vouches for those, and the host arms a new one just before the loss. |
| `safe-to-stop` refuses while a record is past the head | The host arms after the check, and a crashed program would block reboots. |
| The tools note each disk's id, and the epochs when it changes | They miss a disk that is replaced before they first see it, and a launch before they look. Directories would have to merge the notes. |
| The store's own first epoch, with no witnesses | Every store that loses the race with a first claim would be in doubt for good. |
| The store dates an epoch by when it first saw it | A hostile owner can hide an epoch until after the loss. The model shows that. |
| An empty mark of a stop, or one with the history's hash | The first vouches for whatever is copied in beside it (Z574). The second does too, if no epoch has begun since the backup. |
| A directory with no history is old, or is only named in a note | It may be a backup without its hidden files, or a disk that 0.7 has mended (Z576). A note does not stop a runbook's loop. |
| A zone that is silent abstains | The hostile zone's word alone then clears a disk (Z575). |
| The register dates a volume's first signing | It changes a format that tools of 0.7 read, and fails for a volume that is signed before its stores start. |
| The owner vouches for a new disk | It would spare running programs a restart, but needs a new message that stores of 0.7 hang up on, and does nothing for stopped volumes. |

## The model

`lab/models/tests/copies/held_advance.rs` lets the hostile zone seal, arm, land and claim in any order, while any one honest disk is emptied, carried over
or restored. No loss follows a count that passes, and a count can always come to pass. Each of seven planted bugs loses the volume, among them 0.7's count.

## What no count can see

- A loss between the disk's death and the count. The hostile zone can land its advance at once. Only three receipts for every write would prevent that.
- A store that is down, whose disk may be dead, or one of 0.7. The count names them. One that is down and draining, revoked or unlisted counts as lost.
- A snapshot, an old copy of a stopped store, or a log that is cut while the store is stopped. The history goes back with the files.
- A restore that puts back only the files that differ, while the history is the same as in its backup.
