# Greenlet from a program's own loader went unseen, and a commit was lost

Status: fixed

Found by: a tester of the fix of J15. Release 0.3 loses that commit too, by J62.

**How it showed.** A program loaded greenlet from its measured archive. While a body waited, another greenlet's plain commit returned in an outage, and was lost.

**Cause.** After its import, the package relied on its finder being asked first.

**Fix.** The package wraps `_imp.create_dynamic`, through which `importlib` loads every native module, whatever found it. Each `withhold`, closure and call of a
`tallyguard.Connection` or its cursors looks at `sys.modules` too.

**Test.** `test_greenlet_from_a_programs_own_loader_loses_no_commit`, in `bindings/tests/sqlite/test_greenlets.py`.

**Cost.** One lookup for each call, and one more frame while a native module loads.

**What that missed.** A loader goes round `importlib`: it took that private function before the package was imported, or calls the module's `PyInit` itself. It first runs while a body
is in progress, and another greenlet then commits through a connection of another class, or by a backup, before any of those calls. No code of the package runs in between.

**The second fix.** A closure withholds only its own connection ([M10](M10-a-stolen-jobs-commit-returned-with-no-ack.md)). `withhold` withholds none, unless its caller declares that nothing else runs
on the thread. [M13](M13-a-frameworks-commit-hook-runs-before-the-ack.md) has that fix and its cost. The test's last case was expected to fail.

**Not built.** An audit hook for `import`. It would run bytecode at every audited event of the process, and so a signal's handler where the package relies on none running.
