# `restore` took an image that was cut short, and ignored `query_only`

Status: fixed

Found by: the tester of the clients.

**How it showed.** An image that lacked its last bytes replaced the database.

**Cause.** SQLite's backup reads a short page as ending in zeros, and runs no statement that `query_only` could stop.

**Fix.** Both are refused.

**Tests.** `an_image_that_lacks_a_few_bytes_is_refused` and `query_only_refuses_a_restore`, in `crates/sqlite/tests/sealed/backups.rs`.

**Cost.** An image with stray bytes after its last page is refused too. The tester also saw that an empty database needs the write lock to be serialized.
That is left, since SQLite's own routine writes the first page.

**What its tester tried.** Images cut at a page's end or in the header, and one with a page size of zero, were refused.
