# An empty record stops an idle owner's reads

Status: fixed, and never released
Found by: a tester of the rule for takeovers

**How it showed.** Two zones of a group of six went away under a program that only read. Every read then failed with `unavailable`. Release 0.7 read on.

**Cause.** The links do not end at one instant. Between them the owner began [an empty record](../takeovers.md), which could never get its receipts, and
each read waited for the ack of the last write.

**Fix.** The owner remembers that this counter is only a sign of life. `Ownership::awaited` leaves it out until the stores have it, so no read waits for
them. A close or a destroy gives them a second, as it does for the proof of an ack.

**Test.** `an_idle_owner_reads_and_closes_while_its_sign_of_life_waits_for_two_lost_zones`, in the simulator. It catches the planted bug
`ReadWaitsForASignOfLife`.

**Cost.** Eight bytes for each instance.

**What failed.** At first a close still waited, since the record prompts a question to the mesh each second, and each restarted its count.
A pause before the first empty record would only move the moment at which the second zone must go.

**What its tester tried.** Ten volumes of up to 30 MB, after up to ten launches, read and then closed in a second with two zones off, and about 9,500 reads beside six successors gave no stale answer. A reader of a volume with merges left over still cannot read (Z882).

**Since then.** An empty record could also [start a merge](Z882-an-empty-record-starts-merges-and-stops-reads.md), whose own record stopped reads.
[Pulses](../pulses.md) have replaced those records and this fix. The test is now `an_idle_owner_reads_and_closes_while_two_zones_are_lost_in_turn`.
