# A fork gave two owners, stale reads, and deleted or doubled files

Status: fixed

Found by: the review of release 0.3, by reading.

**How it showed.** A Rust program entered its enclave and forked, and both processes had a different state acked under one
counter. A child's read used its parent's next serial, so a kept reply let the fenced parent read a deleted key, in Rust and
through Python's `transact`. A child that dropped a draft removed acked files. A Python child that only exited wrote a
draft's buffer again.

**Cause.** The C library and the VFS each checked the process, and the SDK did not. Python gave buffered files.

**Fix.** The platform's `enter`, or else the first use of the SDK, binds the launch to its process. The SDK's one check comes
before each of its locks, after each body, and before any file is made, synced or removed. The C library and the VFS call
it. A child does not drop the link or the disk. Python's draft files keep nothing back, and a child resets the package's
locks, so that it gets the error and does not hang.

**Tests.** `crates/sdk/tests/forks.rs`, and the three tests of children in `bindings/tests/test_interruptions.py`.

**Cost.** Two `getpid` calls for each step. A Rust program that enters its enclave, forks and opens its volume only in the
child is now refused, as C and Python were. Each write to a Python draft's file is a system call.
