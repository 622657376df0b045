# With `journal_mode = MEMORY` a transaction had no bound on its memory

Status: fixed
Found by: a tester of the clients and connectors

**How it showed.** Emptying a table of 800 MB took 900 MiB, and 93 without the pragma.

**Cause.** In that mode SQLite keeps its journals in its own heap, and bypasses the engine's.

**Fix.** The mode is ignored, as `WAL` is, except in a `:memory:` database.

**Test.** `a_journal_in_sqlites_own_memory_is_not_taken_up`

**Cost.** The pragma answers with the old mode. It is one more change to SQLite's source.

**What its tester tried.** Its script passes. The mode is ignored for `main`, `temp` and an attached temporary database too.
