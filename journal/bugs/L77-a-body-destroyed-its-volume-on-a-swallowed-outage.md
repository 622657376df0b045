# A body could destroy its volume on a swallowed outage

Status: fixed

Found by: a tester of the last fix of [J92](J92-a-body-commits-on-a-swallowed-outage.md), by reading

**How it showed.** Beside greenlet, a body caught a query's outage and called `destroy`, which succeeded. Any other write would have been refused.

**Cause.** `tg_destroy` did not ask for the body's refusal.

**Fix.** It does. As after its other failures, the handle is used up, and [the volume is closed](L05-three-gaps-beside-the-safe-default-in-c.md).

**Test.** `test_nor_does_it_destroy_the_volume`, in `bindings/tests/sqlite/test_greenlets.py`, fails without the fix.

**Cost.** None.
