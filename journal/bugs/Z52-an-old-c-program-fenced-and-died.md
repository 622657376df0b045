# A C program of 0.6 fenced the running instance, and then died

Status: fixed

Found by: a tester of [the bare writer](../bare-writer.md).

**How it showed.** The new shared library took the place of the old one. A bare program that had not been rebuilt booted and claimed its volume, and died of "undefined symbol" at its first
write. It acked nothing, but no instance was left. It was never released.

**Cause.** Two calls had gone, and the soname had stayed. The loader binds a call only when it is first made.

**Fix.** The soname is `libtallyguard.so.2`. An old program goes on using the old library, or does not start.

**Test.** `test_no_call_goes_while_the_soname_stays` in `bindings/tests/test_c.py`.
