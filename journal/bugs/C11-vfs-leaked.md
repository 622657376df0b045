# Each lone connection leaked a VFS

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** With a connection for each request, Rust leaked about 340 bytes a time, and `open` went from 0.2 ms to 11 ms
over 50,000 requests.

**Cause.** A registration was found only through a weak pointer that died with its last connection.

**Fix.** It keeps a weak handle of its volume, and is given a new namespace when that volume is registered again.

**Test.** `a_connection_for_each_request_does_not_leave_a_vfs_behind_each_time`, in `crates/sqlite/tests/sealed/names.rs`.

**Cost.** The allocation of a dropped volume's driver stays, with its contents dropped.

**Not built.** Reusing any dead registration, with which an old URI would open another volume's database.
