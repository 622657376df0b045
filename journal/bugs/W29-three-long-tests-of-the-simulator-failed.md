# Three of the simulator's long tests failed

Status: partly fixed (two pass again, and why they failed was not traced)
Found by: the audit of release 0.5

**`so_they_do_in_thousands_of_seeds`** was the test's fault. In six seeds a lying disk left a cell beyond recovery, as the story allows, and the test then asked that cell. It now passes over such a cell.

**`at_length_hostile_hosts_find_no_harmful_delays`** had a call that waited 185 ms against a limit of 50, in seed 31. **`at_length_restarts_are_not_felt`** had a seat that was empty for 2.426 s against 2.4, in seed 22.
Both passed unchanged after [K102](K102-a-log-below-level-5-can-lose-an-acked-frame.md) and [W77](W77-a-stall-of-every-disk-caused-an-election.md), with 35 ms and 1.84 s. That is no fix: K102 shifts every seed's timing, so
those two stories are no longer played. They still replay at 7edf27ec.
