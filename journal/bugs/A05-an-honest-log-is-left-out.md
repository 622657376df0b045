# One host got an honest log left out of a recovery

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** Writes were acked by seats 2 and 3. Seat 3's host offered an older log, which ranked as high since
writes add no entry, and took no link from seat 2. `apply` blamed seat 2, the operator planned `--without 2`, and a
locked account had its attempts back.

**Cause.** `--without` dropped a seat's logs together with its place, and tips travelled only over a peer link.

**Fix.** The two are now apart. The tool fetches the tips and the state of a named seat, in parts that its launch signs.
The plan ranks and binds its logs like any other, the proposal carries what the starting node needs, and `apply` delivers
it. The seat's host is not needed once the plan is drafted. So either end of a dead link can be left out with no loss,
and `apply` names both ends. If a named seat offers a log and withholds it, the signers are warned.

**Rejected.** Passing tips on between founders: the starter's host can cut every link. Refusing when a named seat has other
tips: they nearly always differ, so every named host would have a veto. Advising `--without` the starter, with its logs
dropped: the mirror attack. Telling the operator to copy both seats' files: sound, but easy to skip.

**What remains.** A named seat that runs no recovery node gives nothing, and the signers vouch for that as before.

**Tests.** `leaving_out_an_honest_seat_loses_no_write_that_it_shares_with_a_liar` and
`the_log_of_a_seat_that_is_left_out_is_chosen_if_the_others_are_old` in `crates/cli/tests/cluster/recovery/links.rs`, and
`a_named_seat_that_withholds_its_log_is_shown_and_still_proves_the_others_old` in `one_host.rs`. In the simulator,
`a_host_with_an_old_log_gets_the_honest_seat_left_out`, in which 13 of 24 seeds lose a write with
`Bug::LeftOutLogsAreDropped`.

**Cost.** Proposals have version 3, and there are three new admin requests. The tool and every recovery node must be of
this release. The peer protocol and the replicated state are unchanged. A proposal grows by the named seat's tips, and by
its whole state if no other seat has as good a log.
With a million records that was 188 MB, fetched in 2 s and delivered in 4 s on one machine. A named seat that withholds its logs delays the plan by `--timeout`.
