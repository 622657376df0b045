# After an outage, a move slept for up to as long again

Status: fixed

Found by: a tester of the fixes to relays

**How it showed.** The way to the new cell took connections and carried nothing for 40 s. The volume then stayed out of
service for 25 s more. It came with the fix of C16, and is in no release.

**Cause.** An address's wait doubles without limit, and a batch was not sent again while it waited on a dead connection.

**Fix.** A probe runs beside a long wait: every 16 s, or every square root of the wait if that is longer. Once one is
answered, the address starts afresh, so later batches do not queue behind dead connections. Probes become rarer while the
wait doubles, so an address of any fixed capacity still gets to answer in time.

**Tests.** `batches_do_not_wait_for_connections_that_died_in_an_outage` and `a_batch_is_sent_again_beside_a_long_wait_but_seldom`,
in `crates/node/src/migration_sender.rs`.

**Cost.** A move resumes up to 16 s after such an outage of four minutes or less, and a minute after one of an hour. Release 0.3
took 0.25 s, but never finished a move whose answers took over a second. One more thread for each address that hangs.

**What failed.** With a probe every 2 s, C16's `a_move_ends_though_every_answer_of_the_new_cell_is_late` failed: its far end
takes requests one by one, and the probes kept its queue growing. With one every 8 s it passed, in 40 to 48 s in place of 33.
TCP keepalive would not help, since a proxy answers it.

**The rest.** Any fixed rate of probes outruns some slow address, since a probe is a whole batch. So an address that owes an answer is now asked for its status every 2 s, which needs no entry.
A probe goes as soon as such a ping is answered after a silence. A move so resumes within about 2 s, and the rare probes remain for an outage that no ping met.
The test is `a_batch_is_sent_again_within_seconds_of_an_outages_end`, and C16's test passes unchanged. It costs one short connection every 2 s for each address that hangs.

**What the tester of that work tried, before any later mending.** After about 35 s of silence, a move resumed in 2 s.
