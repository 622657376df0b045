# If a recovery lost a drain, the old manifest booted on the old state

Status: fixed, if a store of the two zones that answer knows of the drain
Found by: a tester who recorded calls under faults

**How it showed.** Zone A was drained to a new host, and that host and zone B acked writes. A recovery went back to before the drain. With B away, the old manifest booted on the old hosts of A and C, and a deleted key came back.

**Cause.** After a recovery a boot needs every store of two zones, since those include one of any two that took a write. It took the zones from its own manifest, in which A's new host has no place.

**Fix.** A store tells a boot in which zones a later group has another machine. It knows that from its host's plan, or from a later manifest. Such a zone cannot be one of the two.
A store's word rules out only the pairs that include its own zone, so a hostile one gains no more than by silence.

**What was not chosen.** A store that knows of a later group could refuse to count at all. Every running program would then hang after a recovery in the middle of a drain. As it is, the two other zones still let it carry on.

**Test.** `a_drained_zone_does_not_vouch_for_a_recovered_head`, with the planted bug `DrainedZoneCountsAsWhole`, and `the_two_other_zones_do`.

**Cost.** After a recovery in the middle of a drain, the old manifest needs both other zones. The new one needs any two.

**What its tester tried.** A tester's 120 recorded checks of a lost drain held. `safe-to-stop` does not know the new rule (Z590), and hosts that were off during the drain and have had no export still let the old manifest boot (Z594).
