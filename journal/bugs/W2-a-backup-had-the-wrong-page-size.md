# A backup succeeded and was corrupt, unless pages had 4,096 bytes

Status: fixed

Found by: the tester of SQL.

**How it showed.** `serialize` as a connection's first read cut its pages short, or padded them with the enclave's heap. So it did after a `restore`, or another connection's `VACUUM`, had changed the size.

**Cause.** `sqlite3_serialize` takes the page size before it has a snapshot. And a new connection read its header as zeros, so it believed in 4,096.

**Fix.** `build.rs` has SQLite take the size from the snapshot that it copies. A connection reads the real header as it opens, so `PRAGMA page_size` is right too.

**Cost.** One more change to SQLite's source, which stops the build if that text moves.

**Rejected.** A query before the copy. Another connection can change the size between the two.

**Tests.** `an_image_is_whole_whatever_page_size_its_connection_has_last_seen` in `crates/sqlite/tests/sealed/backups.rs`.

**What its tester tried.** 300 random steps changed the page size by `VACUUM` and `restore`, among new and old connections. Every image was whole. 162 cases took an image by `serialize` or `backup` after another connection's `restore`, with three page sizes, from new and used connections, snapshots and closures. 135 images were whole, and the 27 calls in a transaction that had begun but not yet read failed as busy.
