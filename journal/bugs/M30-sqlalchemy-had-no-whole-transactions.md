# The manual's SQLAlchemy engine had no whole transactions

Status: fixed

Found by: a tester of the clients

**How it showed.** A session that began with `begin_nested()` kept that part, although the cause said `rolled_back`. Eight threads that read a budget
of 10 and then lowered it granted 44 to 66 guesses. A plain file does the same.

**Cause.** `sqlite3` sends no `BEGIN` before `SELECT` or `SAVEPOINT`, and SQLAlchemy leaves it at that. The manual's recipe did too.

**Fix.** The recipe sets the dialect's `do_begin` to a function that runs `BEGIN IMMEDIATE`, unless the connection is in `AUTOCOMMIT`.
The tester's script then saves nothing, and grants exactly 10.

**Tests.** In `bindings/tests/sqlite/test_frameworks.py`, `test_a_session_that_starts_with_a_savepoint_is_rolled_back_whole` and
`test_no_write_comes_between_a_sqlalchemy_transactions_read_and_its_end` fail with the old recipe.

**Cost.** A transaction that only reads takes the write lock too, unless it uses `AUTOCOMMIT`. A program with the old recipe must add the lines.
A tester then found that `PRAGMA foreign_keys` through such a connection does nothing, and that `VACUUM` fails, as in any transaction. The manual says what to do.

**Tried.** A listener for the event `begin`, as SQLAlchemy's own manual has it. With 2.1.11 it lost writes silently in two ways, and each now has a test:

- If its `BEGIN` fails, as when it is busy, that `Connection` never begins by itself again. A repeated statement succeeds, and `commit` returns and does nothing.
- Under `AUTOCOMMIT` it begins a transaction that nothing commits.

**Since then.** The recipe is gone. The dialect `sqlite+tallyguard` begins each transaction itself, and the same tests run on it.
