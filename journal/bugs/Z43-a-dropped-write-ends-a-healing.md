# A write that was dropped unseen ended a healing that waited for room

Status: fixed
Found by: reading the code, and then played by the checker of the promises

**How it showed.** While a healing waited for room, a program ignored a refused write, and then called `close`. That gave `bad_request`, and the next boot was `corrupt`.

**Cause.** A refused write that nobody had seen ended the instance at once, which wiped the only sound copy. So did a failed sync, and a recovery beside a segment that the head lacked.

**Fix.** A healing records whether its cause is damage or a recovery. After damage, those errors fail every call, and the instance ends only once it has healed. `close` waits for that, and the samples call it after `io`.

**Tests.** `an_ignored_write_fails_the_calls_and_the_close_still_heals`, `a_disk_that_fails_during_a_healing_fails_the_calls_and_the_close_still_heals`

**Cost.** On a disk that never works again, such a `close` never returns. The program says so, and the operator decides.

**What remains.** A program that is killed first, or exits with no `close`: see [the limit](../../docs/understand/limits.md#damage-is-not-healed-in-time).

**What the tester of its fix in 0.8 tried.** `kv` (small, and with segments), `sql` and `limiter` over HTTPS all healed after real EIO during a healing, and a mount did on a full disk. But a mount exits without healing after a failed sync (Z582), a failed sync hides damage in an older file (Z584), and the samples hold back their answer (Z585).

**What the tester of its fix in 0.8 tried.** In ten runs a large volume with one copy lost its logs in an outage, found that, healed through a recovery and kept every acked write. An owner that has not yet found the damage is ended by that recovery, and loses the volume (Z1192).
