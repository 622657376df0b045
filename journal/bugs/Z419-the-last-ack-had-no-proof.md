# A recovery that lost only a volume's last write raised no alarm

Status: fixed, but for a program that is killed, terminated or [replaced](Z591-a-replaced-owner-leaves-no-proof.md) within a second of that ack
Found by: a tester who checked the list of promises against the product

**How it showed.** A vault deleted a key, idled, and closed in good order. A recovery from old logs lost that one write. The vault then booted on its true disk,
and the key signed again, with one copy and with three. With one more write, both boots ended `mesh_behind`.

**Cause.** Only a later record names an ack. So the last record looked like a write that was never acked, which every crash leaves.

**Fix.** An owner leaves [proof of its last ack](../proof-of-the-last-ack.md) a second after it, at a close, and before it asks a successor about its claim. For key-value, SQL
and the mount that is an empty record which no advance names. For a program's own files it is an empty file with a MAC in its name.

**Test.** `an_owner_that_idles_or_closes_proves_its_last_ack_and_makes_no_copy_stale` and the three after it, `an_owner_that_closes_or_idles_leaves_one_proof_of_its_last_ack`
for own files, and `a_program_that_has_closed_leaves_proof_of_its_last_ack_with_one_copy_and_with_three` on real processes.

**Cost.** One more append of 40 bytes, with its sync, for each pause of a second and each close after a write. A busy volume pays nothing. The write after a pause skips one counter.
A close waits up to a second for stores that are away.

On a shared and busy machine, `kv` took this long to exit after its last write. Each figure is the median of 15 launches, and the new code was a debug build.

| Two runs of each, ms | Release 0.7 | With the proof |
|---|---|---|
| One copy | 9.6, 9.3 | 14.3, 21.3 |
| Three copies | 3.3, 3.6 | 5.8, 7.2 |

**What its tester tried.** A tester saw `mesh_behind` after a close, an idle second and a kill, steady reads, a later launch that only read, and copies by cp and rsync, and no false alarm on volumes that lost nothing or on a frozen disk. A takeover or SIGTERM within the second still leaves no proof (Z591), and after a healing an old backup is called `forked` (Z592); own files, the mount and mixed releases were only read.
