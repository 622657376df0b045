# A refused commit was read back beside an open query

Status: fixed

Found by: a tester of the clients

**How it showed.** A full volume refused a commit that set `user_version`. Beside an unfinished query, the pragma then gave the new value.
Release 0.3 had it too.

**Cause.** After a failed write SQLite's pager undoes nothing until its last lock goes. It fails each page that is asked for, but a
header's field is read without asking.

**Fix.** After any failed write to the file, statements are refused until that lock goes, and the error says to reset the query.

**Tests.** `what_the_volume_has_refused_is_not_read_back_beside_an_unfinished_query`, in `crates/sqlite/tests/sealed/limits.rs`.

**Cost.** None, since other statements failed there already. One that must load the schema still fails sooner, with a bare `SQLITE_FULL`.
