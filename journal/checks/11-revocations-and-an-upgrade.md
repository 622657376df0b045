# Eleventh check of the promises

This check settled [R83](../bugs/R83-a-revoked-writer-stopped-with-no-refusal.md), and covered what no earlier one had: an upgrade of several cells from 0.4,
machines that die in silence, the attested channel, and exports. It found [T70](../bugs/T70-reconcile-took-a-view-for-a-receipt.md), and closed
[S40](../bugs/S40-a-drain-signed-for-any-id-that-its-cell-listed.md).

## Changed tests

| Test | Was it as strict as before? | Now |
|---|---|---|
| The revocation under load | Yes, but both versions passed if one late write was acked and the next refused. | It counts the acks. |
| The forgers | No. Its limit rose by 1.5 a second without end, so forgeries that each cost a second could never reach it. | The limit stops at 240, of 600 writes. Within 10 s it is the old 60. |
| The retirement | No ([S42](../bugs/S42-the-retirement-test-excuses-a-move-for-each-tombstone.md)). | It compares the cell's rows with those at its retirement. |
| The probe | No. With syncs of 400 and 800 ms, the planted bug costs 1.56 times and the limit was 1.6, so that half could not fail. | The limit there is 1.4, and the product takes 1.18. At 1,000 ms they take 3.46 and 1.48. |
| SQL from C | Yes, or the subject is gone, but for the serialization. Nothing told the instance of its takeover during a copy, and no image had to succeed. | A second thread does, and one must. Unlike the old test, it cannot force that moment. |

The probe's test also went from 6 seeds to 48 after the first 6 gave 1.61. That is a change of seeds after a failure. But it judges a mean, the 48 include those 6,
and the planted bug is still far beyond the limit, so it stays.

## The SDK's check for a fork, and its link

Reading found no bug. These are the sequences that were tried on paper.

| Sequence | Why it is safe |
|---|---|
| A fork while another thread sets the flag up | The child fails on its process id before it could wait. |
| No page, or a kernel without wipe-on-fork | Each call asks for the process id, as before. |
| One caller hands the socket back to the link's thread just after the next has taken it | That thread finds the lock held. The second caller arms it again as it leaves, which reports what has come. |
| A call ends between a caller's look and its sleep | The bell was armed before the look. |
| A child keeps a closed socket open, whose events pass for the new one's | They cause only a read that would block. |
| A blocking call inside a body | It fails at its first poll, before it takes the socket. |

One thing changed: a child that shares its parent's memory, as after `vfork`, now passes the check. It also shares the one instance, so it is no clone.
