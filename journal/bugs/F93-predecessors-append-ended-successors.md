# A cut-off bare owner's appends ended its successors

Status: fixed

Found by: a tester of the fixes to the SDK. It came from the fix of A01, and was never released.

**How it showed.** A killed launch had left a marker. The owner, cut off from the mesh, went on appending to a log that it
had filled with zeros. Each successor in that directory failed its first write with `io`.

**Cause.** The hash of a file in doubt covered the zeros at its end, which an owner may write over.

**Fix.** The hash ends where the data does. The copy still takes the whole file.

**Test.** `a_predecessors_append_over_zeros_stops_no_successor_but_lost_data_does` in `crates/sdk/tests/bare/repairs.rs`.

**Cost.** The hash misses what a running copy writes over those zeros during the boot. The second fix of A01 notices that.

**Since release 0.7.** `a_predecessor_of_release_0_6_may_append_over_its_zeros_and_cut_them_off` and `a_predecessors_append_stops_no_successor_but_lost_data_does` replace that test.
