# Setting `isolation_level` committed a failed `with db:`

Status: fixed

Found by: a tester of the fixes of I01 to I05

**How it showed.** An interrupt beside an open query failed a block and its rollback. Setting `isolation_level` or `autocommit`,
or a plain cursor's `COMMIT`, then saved half of it.

**Cause.** None of those made the rollback that was owed.

**Fix.** The setters make it first. And the VFS is told to refuse what the block has changed, as for a closure.

**Tests.** `test_a_setter_does_not_commit_a_failed_block` and `test_an_interrupt_does_not_fail_a_rollback`, in
`bindings/tests/sqlite/test_signals.py`.

**Cost.** When a block's rollback fails, another connection's open transaction that the thread has changed during the block is
`rolled_back` too.

**Later.** Since I19 an interrupt cannot fail the rollback. What was built for that case is deleted, and its cost is gone.
