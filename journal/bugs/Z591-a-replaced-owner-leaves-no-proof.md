# An owner that is replaced or terminated just after an ack leaves no proof of it

Status: fixed, but for a kill that no launch or store outlives
Found by: a tester of the recovery fixes

**How it showed.** A vault with three copies deleted a key, and a second launch took over within a second. That one only read, and closed in good order. A recovery from old disks then lost the deletion.
The volume booted beside three true stores, and the key signed. A SIGTERM within the second does the same, with one copy or three.

**Cause.** It is [Z419](Z419-the-last-ack-had-no-proof.md) by another route, so release 0.7 has it too, and no fix brought it. Stores refuse the proof of a deposed owner. A launch proves only its own acks, so the gap lasts until the next write.

**Fix.** Whoever next learns of that ack keeps it.

- With one copy, a launch whose boot finds no proof of its head leaves one, once it has idled for a second or closes. It is a log with only a header, named by the claim's counter, and goes [after the first write](Z851-a-first-write-removed-the-inherited-proof.md).
  It leaves none in a volume that release 0.6 or earlier wrote last, since a launch that only reads must not change that format. The first try did, and an upgrade test failed.
  A program with its own files leaves its usual empty file.
- With three, each store notes in its history the last write that it has read from the mesh, as it already did in memory. It reads the head at each claim, and two seconds after an owner falls silent.
  So no later launch is needed, and it covers programs of release 0.7 and stores that were mended with no owner.

| Way | Why not |
|---|---|
| An ordinary empty write | It moves the head, so a launch that only reads would make a backup stale. |
| A new log with a proof in it | A log's first record has an inventory, so stores take it for one that may yet be acked. |
| The header alone with three copies too | A boot fetches nothing past the head, so every launch would make a file on three stores. They would delete it at the next claim, and a full store would refuse the link. |
| That log as an ordinary append | The disk would pad it, watch it for damage and end the program if it failed. |
| That log as proof of the claim too | A recovery that lost only a reader's claim would refuse a disk that has lost nothing. |

**What is beyond any fix.** A program with one copy is killed just after an ack, and no launch follows before the recovery. Its disk has the same bytes as if the cell had failed just before that ack, and the old logs are the same in both cases.
That disk must boot, since every power cut under load leaves it. Only a second sync before each ack could tell them apart, which would double the time of a lone write. A SIGTERM that the program does not handle is a kill.
With three copies the same holds if the stores stop before they have read that head. A store's memory does not open with the volume's key, so it takes two zones' word, or one zone's while another is away.

**Test.** `a_later_launch_proves_the_last_ack_of_an_owner_that_left_no_proof`, `a_later_launch_that_only_reads_proves_an_ack_that_had_no_proof`, and on real processes
`a_last_ack_is_not_lost_unnoticed_though_its_program_is_killed_and_the_next_only_reads`.

**Cost.** None for a write, or for a launch that writes within a second or follows a close. Otherwise one small file and two syncs, and one removal before the first write. A store appends one entry to its history
for each reading that finds a new write, off the path of writes.

**What its tester tried.** The proof outlasted three readers with one copy, and stopped or killed stores with three, and honest recoveries raised no false alarm, also after an upgrade from 0.7. But a reader on a full disk leaves no proof and never tries again (Z801), and stores note nothing if the cell dies within two seconds (Z804).
