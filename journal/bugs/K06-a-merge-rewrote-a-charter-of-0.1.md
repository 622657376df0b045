# A merge rewrote a charter of release 0.1 as version 2

Status: fixed
Found by: a tester of the operator's tools, by reading

**How it showed.** `config merge --trust` took a later charter that 0.1 had written, and stored it as version 2. Release 0.1 reads only version 1,
so its machines could not have used that directory. The new tools also know a cell of 0.1 by that version.

**Cause.** The merge parsed the charter and wrote it anew.

**Fix.** A trusted copy's charter of version 1 is copied as it is. A host's copy cannot choose the version.

**Test.** `a_merge_leaves_the_charters_of_release_0_1_as_that_release_reads_them` in `crates/cli/tests/cluster/upgrade/stored_by_0_1.rs`.

**Cost.** None.
