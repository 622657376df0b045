# A host's copy made a pending floor outlast its file

Status: fixed
Found by: a developer, a tester and the seventh check, from a lead on the fix of [K17](K17-merged-and-recovered-floors-had-no-second-copy.md)

**How it showed.** A revocation was pending. A host put it in the top `floors/` of its copy, and a merge without `--trust` took that with no question.
The operator then deleted the pending file, as the tools say to for a mistake. The revocation was still on file for every later cell.

**Cause.** The merge asked only about floors that were nowhere on file, and believed the copy that the rest were enforced.

**Fix.** A floor that is on file already gets its second copy only with `--trust`. One that is new in this merge has been asked about, or is signed.

**Test.** `a_host_cannot_make_a_pending_revocation_outlast_its_file`, in `crates/cli/tests/cluster/recovery/copies/late_revocations.rs`.

**Cost.** After such a merge, an enforced floor may have only its copy in the cell's `floors/`.
