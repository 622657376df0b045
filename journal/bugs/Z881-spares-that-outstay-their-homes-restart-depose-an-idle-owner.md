# Spares that outstay their homes' restarts let a standby depose an idle owner

Status: fixed, and never released
Found by: a tester of the fix for [Z813](Z813-empty-records-cost-an-idle-volume-its-data.md)

**How it shows.** This is [Z855](Z855-unknown-stand-ins-depose-an-idle-owner.md) on real processes, with no link between stores cut. In a group of six, an idle
owner's host could not reach two spares. Their homes' stores were down for about 30 s each, one after the other, so each spare copied the volume. Six seconds
after the last home was back, the standby took over, in two runs of two. Nothing was lost. It passed with restarts of 5 s. Release 0.7 passed, and so did the code before Z813's fix.

**Cause.** `OwnerPresence::note_ack` ends the empty records at the first ack with every home linked, as if that write left the spares behind. But a stand-in
stays for a minute or more after its home's return, and fetches each new head from its peers. By the code, the one write after a boot fails in the same way.

**Fix.** That of Z855: the owner sends [pulses](../pulses.md) whenever it misses any stores in two zones, and guesses nothing about their copies.

**Test.** `stand_ins_that_an_idle_owner_has_never_heard_of_do_not_depose_it`, in the simulator. It catches the planted bugs `OwnerNeverDefends` and
`StandbyIgnoresPulses`.

**Cost.** That of Z855.

**What its tester tried.** Its script passed. The other trials are those of Z855.
