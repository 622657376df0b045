# A hung tunnel lets a standby depose an idle owner

Status: fixed, and never released
Found by: a tester of [pulses](../pulses.md)

**How it shows.** An idle owner's links to a home and a stand-in go through a tunnel that takes bytes and passes none on. A standby takes over after 4 s,
though the owner reaches two homes and the cell. Nothing is lost.

**Cause.** The owner pulsed only for links that were down, and pinged only once it pulsed.

**Fix.** The owner pings every store once a second, and pulses while stores in two zones do not answer.

**Test.** `nor_do_stores_behind_a_tunnel_that_hangs`, in the simulator.

**Cost.** That of [Z1020](Z1020-a-flapping-link-deposes-an-idle-owner.md).

**What its tester tried.** Its script passed both ways, and stores of 0.7 kept their links under the pings, also after a pause of 265 s. An idle owner that pulses was replaced in 4 to 7 s when it froze or lost its cell, agent or stores, but not while its links carried only its beats, as in 0.7.
