# `aio`'s `attest` and `prove` overran the timeout

Status: fixed

Found by: the check of release 0.4.

**How it showed.** In an outage, 200 clients asked for a quote. Their calls took many times `--timeout` to fail, and the loop's
other users of its default executor, such as name lookups, waited behind them.

**Cause.** Both were blocking calls on that executor, so each one's timeout began only once it had a thread.

**Fix.** `tg_start_attest` and `tg_start_prove` put them on the queue, like every other call that waits for the mesh. Only `open`,
`close` and `destroy`, which happen once, still use the executor.

**Test.** `test_evidence_needs_no_thread_and_fails_with_the_volumes_timeout` in `bindings/tests/test_asyncio.py`.

**Cost.** The loop itself makes the signature.
