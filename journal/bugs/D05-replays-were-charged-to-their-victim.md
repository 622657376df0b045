# Replays were charged to their victim

Status: partly fixed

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

**What is left.** A node cannot tell an old frame that it has never seen from a new one. So a host that has recorded
many launches of one machine can spend that machine's allowance once: 25 ms for each hello at each node, and 5 ms for
each of a launch's first requests at each I/O thread. The machine's boots wait until the recording is used up. To close
that, a hello needs a node's nonce, which is another round trip and a new handshake. Accounts for each link would not do: a
hostile program host would multiply its allowance by opening links, and a replay can come through the honest gateway.
`a_recording_of_many_launches_does_not_hold_up_their_machines_boots` shows it, and is expected to fail.

**What failed.** Two smaller changes were built. Each makes that test pass, and neither ends the attack.

- Four accounts of boots for each machine, chosen by link. The boot was still refused when the recording came on the boot's
  own link, as it does through an honest gateway, or on four other links.
- A refund for each early request that does not end in ownership. Then nothing limits the log entries that a recording,
  or a host with a stock of sessions, can ask of every voter. And the hellos, which cost five times as much, are still charged.

To a node, the recording is byte for byte a machine that launches that much, which is what the rate is there to limit. Only
a winning claim proves a launch alive, and it comes after the hello and the read that are refused.

By reading, "once" is too kind for a recorded launch that shares its slot with a running owner. Each of the owner's
writes evicts it, so its frames are new again.
