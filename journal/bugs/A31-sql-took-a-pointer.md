# SQL showed an enclave's address, and had it follow a pointer

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** `SELECT fts3_tokenizer(?)` gave the `sql` sample's host an address. With two arguments it took the host's
pointer for a table of functions, and the enclave died at 0x1000.

**Cause.** SQLite allows that function whenever its arguments are bound, even in defensive mode.

**Fix.** Each sealed connection removes the function as it opens. The sample also refuses a plain `EXPLAIN`, which prints the
address of each virtual table that a statement opens.

**Tests.** `sql_can_neither_read_an_address_nor_give_one` in `crates/sqlite/tests/sealed/host_files.rs`, and a case of
`values_keep_their_types_and_a_bad_request_changes_nothing`.

**Cost.** FTS3 and FTS4 can have no tokenizer of the program's own. A C program must be built with the new `tallyguard_sqlite.h`,
which offers `sqlite3_create_function`.

**Not built.** Denying it in the authorizer, which is just what a program that runs outside SQL replaces.
