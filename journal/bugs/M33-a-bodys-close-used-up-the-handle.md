# A close inside `Volume.transact` used up the handle, and ended nothing

Status: fixed

Found by: a tester of the clients

**How it showed.** In Python, `close` or `destroy` in a body failed with `bad_request`. After that nothing could close the volume, and SQL still committed.

**Cause.** `tg_close` and `tg_destroy` took the handle first, and the SDK then refused a call from a body.
[L05](L05-three-gaps-beside-the-safe-default-in-c.md) mended only another refusal.

**Fix.** Both refuse a body before they take the handle. Python's `close` does not count that refusal as an earlier close.

**Test.** `test_a_close_that_is_refused_in_a_body_changes_nothing`, in `bindings/tests/test_closing.py`, fails without the fix.

**Cost.** None.
