# An interrupted `execute_many` kept some rows, with neither flag

Status: fixed

Found by: the tester of the clients.

**How it showed.** A program in C repeated the call, as the manual says, and saved 118,147 rows of 100,000.

**Cause.** The engine looks for an interrupt before each run, and took that error for harmless. SQLite's own, inside a write, rolls back.

**Fix.** It fails the transaction once the call has changed anything, in a script too.

**Cost.** None.

**Tests.** `an_interrupt_between_the_writes_of_one_call_rolls_back_the_earlier_ones` in `crates/sqlite/tests/sealed/transactions.rs`.

**What its tester tried.** Of 60 interrupts at random times in a call of 20,000 rows, 8 hit. Each call saved all of its rows or none. The first script, in C, passes.
