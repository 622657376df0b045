# No takeover once spares of release 0.7 stand in

Status: fixed, and never released
Found by: a tester of the rule for takeovers

**How it showed.** One home's store was down, and the idle owner's host died. Spares of 0.7 then copied the volume, but the waiting standby never took over.

**Cause.** The standby had heard that those spares kept no copy, and ignored their word until they said `Keeps`. A store of 0.7 never tells a standby that.

**Fix.** While another store misses the owner and that leads to nothing, the standby forgets every 5 s which spares were empty, and so asks again. It then
needs no message from them.

**Test.** `a_standby_takes_over_once_old_spares_stand_in_which_had_no_copy_when_it_first_asked`, in the simulator. It catches the planted bug
`SpareStaysEmptyForEver`.

**Cost.** One more search about every 5 s for each standby in that state. Beside an owner that every holder hears there is none.

**What its tester tried.** Its script passes, with a takeover after 36.5 s. A standby that reaches no home still never asks its empty spares of 0.7 again (Z883).

**What it missed.** A standby that [reaches no home](Z883-no-takeover-from-spares-of-0.7-without-a-home.md) has no such other store.
