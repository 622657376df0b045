# Proving the last ack

## The problem

[Each record names the last ack before it](disk-as-witness.md), so nothing proved the very last. We had written that off as one write in many. But for a quiet vault, one write is all that a recovery
is likely to lose, and it may be [the deletion of a key](bugs/Z419-the-last-ack-had-no-proof.md).

## Options

These were weighed by reading, and only the last was built.

| Option | Against |
|---|---|
| Note each ack before the caller hears of it | It alone covers a kill just after the ack. But every lone write would wait for a second sync, or a second round to two zones. |
| An ordinary empty write | It moves the head, so a copy that was taken after the last ack would be `stale`. |
| Stores keep the ack that each beat tells them | It does nothing for one copy, and does not open with the key, so [one zone's proof](proof-from-one-zone.md) would not count. |
| A small file with a MAC in its name | Stores of 0.7 take no such file. As an unlisted segment they would, but they would keep one for each pause until the next checkpoint. It is what a program's own files get, since those have no records. |
| **An empty record that no advance names** | It takes a counter. But crashes leave such records already, so no format changes, and programs and stores of 0.7 believe it. |

The owner appends it once it has had no ack for a second, at a close, and with one copy before it asks a successor about its claim. A volume that writes ten times a second at random pauses that long once in 22,000 writes.
The worst case is a write just over every second, which doubles that volume's syncs.

## The traps

The proof is part of the chain, and the next write follows it. That gave four ways to go wrong, and each has a test.

- **A false alarm.** A log that starts past a gap says that the state before the gap was acked. So after a renewal, or after a proof that found no room, the next log starts from the last write, and not from the proof.
- **A volume that cannot write.** No store mends past the head, and it must not, or one hostile zone could freeze the others with a forged proof. If each disk were replaced under an idle owner, no store would have the record that its next write follows.
  So the owner keeps the proof, and sends it on each new link.
- **Spares that never leave.** A store stays while it has a record that could still be acked. It now skips a record with no entries, no inventory and one counter, and every other empty record gets an inventory. A store of 0.7 stays until the next write or claim.
- **A close that fails for nothing.** With two zones away the proof gets no receipts. The close waits a second, and then succeeds without it.

We first made the proof wait until every write was acked. But a record that is sealed while the one before it awaits its ack does not name that ack. If the cell then dies, the disk proves too little, in just the case that leads to a recovery.

## What is left

A program that is killed within a second of its last ack leaves no proof, and nor does one that drops its volume without a close in that second. [Later launches and the stores make up for that](bugs/Z591-a-replaced-owner-leaves-no-proof.md),
if any of them outlives the ack.
