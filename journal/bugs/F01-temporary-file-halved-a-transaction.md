# A temporary file that was too large ended its transaction unseen

Status: fixed

Found by: a tester of the clients

**How it showed.** Inside `BEGIN`, after a debit, a query sorted over 1 GiB. It failed as neither in doubt nor rolled back, and the
credit that followed was committed alone.

**Cause.** For `SQLITE_FULL`, SQLite rolls everything back, even in a query. A temporary file does not know its connection, so the
guard never heard of it.

**Fix.** The file leaves its failure for the statement's end, where the guard fails the transaction.

**Test.** `a_query_whose_temporary_file_is_too_large_fails_its_transaction_and_says_so`, in `crates/sqlite/tests/sealed/limits.rs`.

**Cost.** Such a statement always loses its transaction.

**What failed.** The cause was first recorded under another result code than SQLite gave, and so was not found.
