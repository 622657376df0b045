# A close waits for a pulse or an idle owner's reading

Status: fixed, and never released
Found by: a tester of [pulses](../pulses.md)

**How it shows.** A program with no call outstanding closes while its cell is down. If a pulse or the idle reading fell in the outage, the close fails after its
whole timeout. Release 0.7 closes at once.

**Cause.** The instance's own questions counted as callers' demands, which a close must see answered.

**Fix.** A pulse demands nothing. A question that the stores' side prompts is still sent and repeated, but a close does not wait for it.

**Test.** `nor_does_a_close` and `nor_does_a_close_wait_for_an_idle_owners_reading`, in the simulator.

**Cost.** None.

**What its tester tried.** Its script passed, and 48 closes beside pulses, while nodes and stores were paused and agents restarted, each took under half a second.
