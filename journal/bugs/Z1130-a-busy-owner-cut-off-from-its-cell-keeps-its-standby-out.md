# A busy owner that is cut off from its cell keeps its standby out

Status: fixed, and never released
Found by: a tester of the fix for [Z1024](Z1024-a-transaction-that-begins-in-an-outage-loses-the-volume.md)

**How it showed.** A Rust program ran transactions of 0.8 s, 0.1 s apart, and its host lost the cell but not the stores. No write was acked, and no standby
took over in 45 s. Nothing was lost. Release 0.7 took 8 s.

**Cause.** The word that the mesh is silent lapsed in each body, so the owner beat again, and no store ever went a second without a beat.

**Fix.** The word lapses only once in each silence. If the volume repeats it, it has had its lock and still has no answer, so the word stands until the mesh answers.

**Test.** `transactions_in_a_row_do_not_hide_that_the_mesh_is_silent`, in the simulator.

**Cost.** Z1024's fix now covers only the first long transaction of an outage ([Z1160](Z1160-a-second-transaction-in-an-outage-loses-the-volume.md)).
A needless takeover is the lesser harm. With bodies of 0.8, 1.5 and 2 s, the standby took over after 11, 19 and 12 s, in one run each on a busy machine.
The volume gets about one tick for each body, so ten bodies pass before it calls the mesh silent.

**Weighed and not built.** A hold that doubles at each lapse would keep the standby out for several more bodies, and still not prevent Z1160.

**What its tester tried.** Its script passed with the program built again, and the standby took over after 7 s. A cut of 4 s first deposed nobody, and the takeover in the next cut took 7 s too.
