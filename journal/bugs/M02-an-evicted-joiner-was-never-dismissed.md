# Beside one slow disk, an evicted joiner was never dismissed

Status: fixed

Found by: a tester of the core

**How it showed.** One of three voters synced in 600 ms, under load. Another restarted, lost its links once, and was evicted. It then stayed `joining` for as long as the disk was slow,
and the cell had no margin. If every disk was that slow, a node that had its vote was shown as `joining` for ever. Release 0.3 does this from about 1,200 ms.

**Cause.** Both waited for a majority that had the last change of members on disk, and that said at that moment that it syncs. A disk that always has a write
waiting for over a second never says so.

**Fix.** For a dismissal and for a voter's status it is enough that the change has reached a majority's disks. Deleting old logs still needs disks that work,
and so does calling the cell healthy.

**Tests.** `an_evicted_joiner_is_dismissed_beside_a_slow_disk` and `a_new_voter_beside_slow_disks_is_shown_as_one_and_keeps_its_predecessors_log`, in
`crates/mesh/tests/cell/dismissals.rs`.

**Cost.** None. While most disks are that slow, a restarted node keeps its predecessor's log, as before.
