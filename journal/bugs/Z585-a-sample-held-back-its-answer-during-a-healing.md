# A sample held back its answer during a healing

Status: fixed
Found by: the tester of the fixes of syncs and healing

**How it showed.** After a failed sync in a healing, `kv` gave no answer until the disk worked again. The fix of Z43 brought this.

**Cause.** The sample waited for its close before it flushed its output.

**Fix.** It flushes first.

**Test.** `a_sample_answers_before_it_waits_for_its_close`

**Cost.** None.

**What its tester tried.** Its script passes, and the sample answered while it waited to heal on an ext4 that was shut down.
