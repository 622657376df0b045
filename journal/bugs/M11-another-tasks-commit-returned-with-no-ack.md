# In Python, another task's commit returned with no ack while a body ran the loop

Status: partly fixed

Found by: a tester of the clients. Release 0.3 has the same cause.

**How it showed.** A body called an async helper with `runner.run`, on a loop that had a background task. That task committed on its own connection, on a replaced instance.
The commit returned, and was lost.

**Cause.** The package looked only for greenlet. The VFS knows only the thread.

**Fix.** A closure withholds only its own connection ([M10](M10-a-stolen-jobs-commit-returned-with-no-ack.md)). `withhold` names none. So if a `tallyguard.Connection` is used
in a loop of `asyncio` while a body that began outside any loop is in progress, the process stops withholding, as it does for greenlet.

**Tests.** `bindings/tests/sqlite/test_bystanders.py`.

**Cost.** One more lookup for each call. A process that does this shares no syncs from then on, even if the task was the body's own. A body that runs inside a task is unaffected.

**Still open.** In `withhold` only: the task uses a connection of another class, or the loop is not `asyncio`'s, or it is re-entered. No code of the package sees that.
The test's last case is expected to fail. As for [J19](J19-greenlet-from-a-programs-own-loader.md), only a `withhold` that never shares syncs would close it, which was not built.
