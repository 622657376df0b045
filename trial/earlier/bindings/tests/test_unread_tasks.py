"""In `asyncio` a write is made, or refused, by its method. So no task can hide a refusal."""

import pytest
from evaluated import Launch
from test_python import OPEN

PRELUDE = (
    OPEN,
    "import asyncio, contextlib, gc, logging; from asyncio import *; from tallyguard import aio",
    # No rule may rest on the collector of cycles.
    "gc.disable(); logging.disable()",
    "a, VALUE = aio.Volume(v), bytes(2 << 20)",
    "def put(): return a.put('key', VALUE)",
    "async def ended(call):",
    "    await wait([task := create_task(call)])",
    "    return task",
    "async def fail(): raise KeyError",
    "async def raises(kind, awaitable):",
    "    try: await awaitable",
    "    except kind: return",
    "    raise AssertionError",
    "async def turns():",
    "    for _ in range(3):",
    "        await sleep(0)",
    "        with contextlib.suppress(Error): await a.get('key')",
    "async def main():",
    "    await case()",
    "    try: await a.put('later', '')",
    "    except Error as error: return 'ended' if error.fatal else error.code",
    "    return 'succeeded'",
)

UNREAD = {
    "dropped": "create_task(put()); await sleep(0)",
    "dropped-transaction": "create_task(a.transact(lambda tx: tx.put('key', VALUE)))\n"
    "    await sleep(0)",
    "dropped-wait_for": "create_task(wait_for(put(), 60)); await turns()",
    "dropped-by-callback": "held = {t := create_task(put())}; t.add_done_callback(held.discard)\n"
    "    del t; await sleep(0)",
    "only-waited-for": "await ended(put())",
    "cancelled-when-done": "t = await ended(put()); t.cancel()",
    "cancelled-gather": "global g; g = gather(put(), Future(), return_exceptions=True)\n"
    "    await turns(); await raises(TimeoutError, wait_for(g, 0.01))",
    "gather-that-had-failed": "with contextlib.suppress(KeyError): await gather(fail(), put())\n"
    "    await turns()",
    "dropped-gather": "gather(put()); await turns()",
    "dropped-gather-of-errors": "gather(put(), return_exceptions=True); await turns()",
    "dropped-thread-safe": "run_coroutine_threadsafe(put(), get_running_loop()); await turns()",
    "cancelled-shield": "shield(put()).cancel(); await turns()",
    "finished-gather": "kept = gather(put(), return_exceptions=True); await turns(); del kept",
    "dropped-nested-task": "create_task(wait_for(create_task(put()), 60)); await turns()",
    "cancelled-outer-gather": "g = gather(gather(put(), return_exceptions=True), Future())\n"
    "    await turns(); await raises(TimeoutError, wait_for(g, 0.01))",
    "left-as_completed": "ends = as_completed([create_task(a.get('key')), create_task(put())])\n"
    "    for end in ends: await end; break\n"
    "    del ends, end; await turns()",
    "never-awaited": "put().close()",
    "cancelled-before-its-start": "create_task(put()).cancel()",
    "closed-while-it-waits": "waiting = put(); waiting.send(None); waiting.close()",
}
OWN_PUT = "async def put(): await a.put('key', VALUE)"
"""Only the program's own coroutine can still carry a refusal through a task."""
READ = {
    "awaited": "await raises(Error, put())",
    "task": "await raises(Error, create_task(put()))",
    "task-that-had-ended": "await raises(Error, await ended(put()))",
    "exception": "assert (await ended(put())).exception()",
    "result": "with contextlib.suppress(Error): (await ended(put())).result()",
    "cancelled-once-read": "await raises(Error, t := create_task(put())); t.cancel()",
    "read-once-cancelled": "t = await ended(put()); t.cancel(); assert t.exception()",
    "still-held": "global t; t = await ended(put())",
    "gather": "await raises(Error, gather(put(), a.get('key')))",
    "gather-of-two": "ts = [create_task(put()), create_task(put())]\n"
    "    await raises(Error, gather(*ts)); await raises(Error, ts[1])",
    "gather-of-errors": "ends = await gather(put(), put(), return_exceptions=True)\n"
    "    assert all(isinstance(end, Exception) for end in ends)",
    "gather-of-wait_for": "await gather(wait_for(put(), 60), return_exceptions=True)",
    "wait_for": "await raises(Error, wait_for(put(), 60))",
    "shield": "await raises(Error, shield(put()))",
    "shield-and-read-later": "shield(t := create_task(put())).cancel(); await turns()\n"
    "    await raises(Error, t)",
    "as_completed": "for end in as_completed([put(), put()]): await raises(Error, end)",
    "group": "with contextlib.suppress(ExceptionGroup):\n"
    "        async with asyncio.TaskGroup() as group: group.create_task(put())",
    "from-a-thread": "loop = get_running_loop()\n"
    "    assert await to_thread(lambda: bool(run_coroutine_threadsafe(put(), loop).exception()))",
    "thread-safe-callback": "seen, loop = [], get_running_loop()\n"
    "    def note(done): seen.append(done.exception().code)\n"
    "    run_coroutine_threadsafe(put(), loop).add_done_callback(note)\n"
    "    while not seen: await turns()",
    "from-another-loop": "loop = get_running_loop()\n"
    "    async def other():\n"
    "        await raises(Error, wrap_future(run_coroutine_threadsafe(put(), loop)))\n"
    "    for _ in range(50): await to_thread(run, other())",
    "other-loop": "await raises(Error, to_thread(run, put()))",
    "own-coroutine": "async def own(): await put()\n    await ended(own())",
    "conflict": "await ended(a.apply(Batch().expect('key', 'other').put('key', '')))",
    "accepted": "create_task(a.put('key', '')); await sleep(0)",
}


@pytest.mark.parametrize("case", UNREAD.values(), ids=UNREAD)
def test_a_refusal_reaches_the_caller_though_nobody_would_read_its_task(
    launch: Launch, case: str
) -> None:
    python = launch().run(*PRELUDE, f"async def case():\n    {case}")
    refusal = python.failure("run(main())")
    assert (refusal["code"], refusal["in_doubt"], refusal["fatal"]) == ("too_large", False, False)
    assert python("gc.collect()", "v.scan()") == {}


@pytest.mark.parametrize("case", UNREAD.values(), ids=UNREAD)
def test_a_later_success_vouches_for_a_write_that_nobody_reads(launch: Launch, case: str) -> None:
    python = launch().run(*PRELUDE, "VALUE = b'small'", f"async def case():\n    {case}")
    assert python("run(main())") == "succeeded"
    python.guest.process.kill()
    assert launch().run(OPEN)("v.scan()") == {b"key": b"small", b"later": b""}


def test_a_task_group_raises_the_refusal_of_the_programs_own_coroutine(launch: Launch) -> None:
    python = launch().run(
        *PRELUDE,
        OWN_PUT,
        "async def case():",
        "    async with asyncio.TaskGroup() as group: group.create_task(put())",
        "try: run(main())",
        "except ExceptionGroup as group: (caught,) = group.exceptions",
    )
    assert python("caught.code, v.scan()") == ("too_large", {})


@pytest.mark.parametrize("case", READ.values(), ids=READ)
def test_the_instance_goes_on_if_the_program_gets_the_error(launch: Launch, case: str) -> None:
    python = launch().run(*PRELUDE, OWN_PUT, f"async def case():\n    {case}")
    assert python("run(main())") == "succeeded"
    assert python("gc.collect()", "v.get('later')") == b""


@pytest.mark.parametrize(
    "reader",
    ["gather(put(), return_exceptions=True)", "create_task(put())", "shield(put())"],
    ids=["gather", "task", "shield"],
)
def test_callers_resume_in_the_order_of_their_calls_beside_a_refusal(
    launch: Launch, reader: str
) -> None:
    python = launch().run(
        *PRELUDE,
        OWN_PUT,
        "resumed = []",
        "async def save(n): await a.put('key', str(n)); resumed.append(n)",
        "async def case():",
        f"    refused, saves = {reader}, []",
        "    for n in range(20):",
        "        saves.append(create_task(save(n))); await sleep(0)",
        # This blocks until the put is acked, so each turn of the loop has an ack to take.
        "        v.get('key')",
        "        if n == 5: refused.exception()",
        "    await gather(refused, *saves, return_exceptions=True)",
    )
    assert python("run(main())") == "succeeded"
    assert python("resumed") == list(range(20))


@pytest.mark.parametrize("is_taken", [False, True])
def test_closing_a_loop_takes_back_no_write(launch: Launch, is_taken: bool) -> None:
    python = launch().run(
        *PRELUDE,
        "loop = new_event_loop()",
        "task = loop.create_task(a.put('key', bytes(1)))",
        "loop.call_soon(loop.stop); loop.run_forever(); v.get('key')",
        f"if {is_taken}: a._shared.thread.calls._end_calls()",
        "loop.close()",
    )
    assert python("v.get('key')") == bytes(1)
