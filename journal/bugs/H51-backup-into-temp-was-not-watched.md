# What a backup had put in a side database could be backed up unconfirmed

Status: fixed

Found by: a tester's lead, which the developer tried

**How it showed.** A backup filled `temp` or an attached database from a sealed one. After a takeover, a backup of that copy
succeeded. Queries of it were refused.

**Cause.** The guard gave such a database its file only before a write statement.

**Fix.** It does so after every statement too. So an attached database has its file from its `ATTACH` on.

**Tests.** `a_backup_of_what_a_backup_has_put_there_is_confirmed`, in `crates/sqlite/tests/sealed/temporary.rs`.

**Cost.** A connection that has only read `temp` now empties its cache after each statement, as one that has written did.

**Still open.** If the first backup is what opens `temp`, and no statement ends before the second, that is not confirmed
(`so_is_one_of_temp_with_no_statement_in_between`). It gives only the bytes that the program has put there, as a backup through
`:memory:` would. SQLite opens `temp` without its file, takes no lock on it and runs no statement, so neither backup calls the VFS
or a callback. Only opening `temp` with every connection shows it.

**What failed.** That was built, and confirmed the backup. But `BEGIN IMMEDIATE` then commits `temp` too, so a closure that had only
read was `in_doubt` after a timeout. It also fixes `temp`'s page size, after which SQLite refuses a backup of any other size into it.

## Closed by the engine

The rest of this page is about the guard, which [one gate](../sql-engine.md) has replaced. A serialization is one call, which ends in the gate whichever database it reads.

**Test.** `a_copy_survives_later_transactions_and_a_backup_of_it_is_confirmed`, in `crates/sqlite/tests/sealed/temporary.rs`.
