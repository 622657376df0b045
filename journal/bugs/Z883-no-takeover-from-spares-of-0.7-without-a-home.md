# No takeover from spares of release 0.7 if the standby reaches no home

Status: fixed
Found by: a tester of the fix for [Z810](Z810-no-takeover-once-spares-of-0.7-stand-in.md)

**How it showed.** One home's store was down, the owner's host died, and the standby could not reach the third home. Two spares of 0.7 copied the volume, and
the standby reached both, but still waited 40 s later. A new standby took over in 4 s. Programs of 0.7 do not take over here either.

**Cause.** The standby forgot which spares were empty only while some other store missed the owner. Here it heard none but those spares.

**Fix.** It also forgets while no holder says that it hears the owner. That only starts a search, as a new standby would. A claim needs the same receipts and
the same trial as before.

**Test.** `so_does_one_that_reaches_no_home`, in the simulator. It catches the planted bug `SpareStaysEmptyForEver`.

**Cost.** One more search about every 5 s for a standby that reaches no holder, and whose spares miss the owner.

**What its tester tried.** A standby was cut off from all three homes for 40 s and again for 7 s, beside a well owner that was idle, busy, cut off from the spares too, or on stores of 0.7. No takeover followed in five runs, no write failed, and the standby's host sent fewer packets than before the cut.
