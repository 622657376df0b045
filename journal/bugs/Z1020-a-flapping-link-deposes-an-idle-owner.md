# A link that comes back for a moment lets a standby depose an idle owner

Status: fixed, and never released
Found by: a tester of [pulses](../pulses.md)

**How it shows.** An idle owner is cut off from a home and a stand-in. The cut heals just long enough for a dial, and returns. A standby takes over 3 s later,
though the owner reaches two homes and the cell. Nothing is lost.

**Cause.** The owner took a link that was up for a store that heard it. No beat had passed, so the trial went on, and the pulses stopped until TCP gave up.

**Fix.** The owner pulses unless the stores have answered in the last round of pings. One word from a store now buys one second with no pulse.

**Test.** `nor_do_links_that_come_back_for_too_short_a_time_to_carry_a_beat`, in the simulator.

**Cost.** A ping a second to each store of a group with spares.

**What its tester tried.** Its script passed, and owners on trial kept their volumes through moves between cells, paused nodes and stalls of the cell's disks. An outage of the cell of 4 s can let a standby depose such an owner (Z1131).
