# In Python, another task's commit returned with no ack while a body ran the loop

Status: fixed

Found by: a tester of the clients. Release 0.3 has the same cause.

**How it showed.** A body called an async helper with `runner.run`, on a loop that had a background task. That task committed on its own connection, on a replaced instance.
The commit returned, and was lost.

**Cause.** The package looked only for greenlet. The VFS knows only the thread.

**Fix.** A closure withholds only its own connection ([M10](M10-a-stolen-jobs-commit-returned-with-no-ack.md)). `withhold` names none. So if a `tallyguard.Connection` is used
in a loop of `asyncio` while a body that began outside any loop is in progress, the process stops withholding, as it does for greenlet.

**Tests.** `bindings/tests/sqlite/test_bystanders.py`.

**Cost.** One more lookup for each call. A process that does this shares no syncs from then on, even if the task was the body's own. A body that runs inside a task is unaffected.

**What that missed.** In `withhold`: a task that uses a connection of another class, or a loop that is not `asyncio`'s, or is re-entered. No code of the package sees those.
So `withhold` now waits for the mesh, unless its caller declares that nothing else runs on the thread. [M13](M13-a-frameworks-commit-hook-runs-before-the-ack.md) has that fix and its cost.
The case `withhold_and_plain_class` was expected to fail. Closures and self-contained bodies still look for a loop. A default body that runs one stops nobody's sharing.
