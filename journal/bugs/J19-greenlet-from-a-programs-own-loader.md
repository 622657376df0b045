# Greenlet from a program's own loader went unseen, and a commit was lost

Status: partly fixed

Found by: a tester of the fix of J15. Release 0.3 loses that commit too, by J62.

**How it showed.** A program loaded greenlet from its measured archive. While a body waited, another greenlet's plain commit returned in an outage, and was lost.

**Cause.** After its import, the package relied on its finder being asked first.

**Fix.** The package wraps `_imp.create_dynamic`, through which `importlib` loads every native module, whatever found it. Each `withhold`, closure and call of a
`tallyguard.Connection` or its cursors looks at `sys.modules` too.

**Test.** `test_greenlet_from_a_programs_own_loader_is_seen`, in `bindings/tests/sqlite/test_greenlets.py`.

**Cost.** One lookup for each call, and one more frame while a native module loads.

**Still open.** A loader goes round `importlib`: it took that private function before the package was imported, or calls the module's `PyInit` itself. It first runs while a body
is in progress, and another greenlet then commits through a connection of another class, or by a backup, before any of those calls. No code of the package runs in between.
The test's last case shows it, and is expected to fail. Since [M10](M10-a-stolen-jobs-commit-returned-with-no-ack.md) it takes `withhold`, for a closure withholds only its own connection.

**Not built.** An audit hook for `import`. It would run bytecode at every audited event of the process, and so a signal's handler where the package relies on none running.

**What would close it.** Never sharing syncs in Python until the program declares that it has no greenlets, as [C now does](L01-a-coroutine-in-c-lost-a-commit.md). That was not done. It would slow every
Python program's closures many times over, for a case that needs a loader which goes round `importlib`, and no such loader is known.
