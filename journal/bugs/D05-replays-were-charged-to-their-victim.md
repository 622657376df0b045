# Replays were charged to their victim

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** One claim, replayed 400 times a second, kept its machine from booting anything. Replays of each
write made the honest nodes say "busy" to the relay's own first copy.

**Cause.** A node charged every copy to the machine whose MAC it had, and rationed repeats by that machine alone. A
hello was new again once another had taken its slot in a small table.

**Fix.** A machine has three accounts. Boots use the first, which pays only for first sightings among a launch's first
16 requests. Repeats have their own, and so do refused writes and launches that go on asking in vain. That covers a
recording of an ended launch, whose frames are all new to the other nodes. A launch that comes back inherits the count of the one that
it evicts (H82), so two that share a slot gain nothing. Each link has a small ration of repeats. A node remembers the last
100,000 launches exactly.

**Tests.** `neither_replays_nor_a_stuck_move_keep_a_machine_from_booting` and
`one_links_replays_do_not_shut_out_the_copy_that_another_brings`, in `crates/node/src/client_io/tests.rs`, and the test
in `handshake_pool.rs`. Both first cases pass: the boot takes 0.05 s, and the writes under 0.1 s.

**Cost.** A hostile program host can ask a node for 600 entries of the log a second, and not 200. About 5 MB for the
launches.

## A recording of many launches

A node cannot tell an old frame that it has never seen from a new one. So a host that had recorded many launches of one machine could spend that machine's allowance:
25 ms for each hello at each node, and 5 ms for each of a launch's first requests. The machine's boots waited a minute for each thousand.

**Fix.** A launch [dates](../../crates/common/protocol/src/wire-format.md#dates) its hello, and each request that follows a "busy". Once an account is spent, a recent date opens a second one. A hello's date is signed, and a request's is under its MAC.
Older nodes overlook both, so no format changed. A false clock harms only its own host's programs, or has its own node refuse them.

**Rejected, on paper.** A nonce of the node's. It needs another round trip, a new handshake, and room in each frame, since a boot's requests may reach any node.

**Tests.** `a_recording_of_many_launches_does_not_hold_up_their_machines_boots` and the one after it, in `crates/node/src/client_io/tests.rs`.
`a_program_dates_its_hello_and_what_it_sends_after_a_busy`, in `crates/sdk/tests/volume/shedding.rs`.

**Cost.** A signature for each hello, which a node checks only if the first account is spent. A hostile program host can ask for twice the handshakes, and for 1,000 entries a second in place of 600.

**Limits.** It needs programs of 0.6, and clocks within 30 s of the nodes'. The launches of the last 48 s can still be replayed, which costs each node what it would have cost to serve them all itself.

**What failed.** Two smaller changes were built first. Neither ended the attack.

- Four accounts of boots for each machine, chosen by link. The boot was still refused when the recording came on the boot's
  own link, as it does through an honest gateway, or on four other links.
- A refund for each early request that does not end in ownership. Then nothing limits the log entries that a recording,
  or a host with a stock of sessions, can ask of every voter. And the hellos, which cost five times as much, are still charged.

To a node, the recording is byte for byte a machine that launches that much, which is what the rate is there to limit. Only
a winning claim proves a launch alive, and it comes after the hello and the read that are refused.

**What its tester tried.** While 1,300 recorded hellos were replayed at every node, a new launch booted in 0.1 to 1.7 s. Dates worked on nodes and an agent of 0.5. It found [X321](X321-a-busy-threw-away-acks.md),
and noted that a hello keeps its first date, so one that has waited over 48 s has no second ration.
