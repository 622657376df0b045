"""When `asyncio`'s calls are made, and what waiting for them keeps."""

import pytest
from evaluated import Launch
from harness import Mesh
from test_python import OPEN

START = (OPEN, "import asyncio; from tallyguard import aio", "a = aio.Volume(v)")


def test_asyncio_keeps_no_thread_or_descriptor_for_a_request(launch: Launch) -> None:
    python = launch().run(
        OPEN,
        "import asyncio, os, threading; from tallyguard import aio",
        "async def request():",
        "    ended = asyncio.create_task(aio.Volume(v).wait_ended())",
        "    await aio.Volume(v).get('key')",
        "    ended.cancel()",
        "    os.close(lowest_free := os.dup(1))",
        "    return threading.active_count(), lowest_free",
        "async def main(): return {await request() for _ in range(50)}",
    )
    assert python("len(asyncio.run(main()))") == 1


def test_asyncio_loops_that_take_turns_keep_no_more_descriptors(launch: Launch) -> None:
    python = launch().run(
        OPEN,
        "import asyncio, os; from tallyguard import aio",
        "loops = asyncio.new_event_loop(), asyncio.new_event_loop()",
        "def turn():",
        "    for loop in loops: loop.run_until_complete(aio.Volume(v).get('key'))",
        "    os.close(lowest_free := os.dup(1))",
        "    return lowest_free",
    )
    assert python("len({turn() for _ in range(50)})") == 1


def test_asyncio_makes_its_calls_in_the_order_in_which_they_start(launch: Launch) -> None:
    python = launch().run(
        OPEN,
        "import asyncio; from tallyguard import aio",
        "from concurrent.futures import ThreadPoolExecutor; from threading import Event",
        "async def main(a):",
        # No call can run on a thread until all have started.
        "    loop, pool, started = asyncio.get_running_loop(), ThreadPoolExecutor(1), Event()",
        "    loop.set_default_executor(pool); pool.submit(started.wait)",
        "    calls = a.put('k', 'v'), a.scan(), a.usage(), a.delete('k')",
        "    async def late(): await a.put('k', '')",
        "    calls += a.close(), late()",
        "    ends = asyncio.gather(*calls, return_exceptions=True)",
        "    loop.call_soon(started.set)",
        "    return await ends",
        "_, pairs, usage, _, _, late = asyncio.run(main(aio.Volume(v)))",
    )
    assert python("pairs, usage[:2], late.code") == ({b"k": b"v"}, (1, 2), "bad_request")


def test_a_later_put_does_not_overtake_one_whose_task_has_yet_to_start(launch: Launch) -> None:
    python = launch().run(
        *START,
        "async def main():",
        "    first = asyncio.create_task(a.put('key', 'first'))",
        "    second = await a.put('key', 'second')",
        "    return second - await first, await a.get('key')",
    )
    assert python("asyncio.run(main())") == (1, b"second")


@pytest.mark.parametrize(
    "write",
    [
        "a.put('key', bytes(2 << 20))",
        "a.delete('k' * 1025)",
        "a.apply(Batch().put('other', '').put('key', bytes(2 << 20)))",
        "a.transact(lambda tx: [tx.put(str(n), bytes(1 << 20)) for n in range(65)])",
        "a.transact(blurt)",
    ],
    ids=["value", "key", "batch", "transaction", "body-that-raises"],
)
def test_a_limit_is_raised_at_once_and_says_nothing_unconfirmed(
    mesh: Mesh, launch: Launch, write: str
) -> None:
    python = launch().run(
        *START,
        "def blurt(tx):",
        "    try: tx.put('key', bytes(2 << 20))",
        "    finally: raise KeyError('unconfirmed')",
    )
    with mesh.frozen():
        python.run(f"try: {write}", "except Error as error: caught = error")
    mesh.wait_until_healthy()
    details = "caught.code, caught.in_doubt, caught.fatal, caught.__context__, caught.__cause__"
    assert python(details) == ("too_large", False, False, None, None)
    assert not any(map(str.isdigit, python("str(caught)")))
    assert python("v.scan()") == {}


def test_a_full_backlog_is_raised_at_once_and_all_before_it_is_saved(
    mesh: Mesh, launch: Launch
) -> None:
    python = launch().run(*START, "made = []")
    with mesh.frozen():
        refusal = python.failure(
            "for n in range(200): a.put(str(n), bytes(1 << 20)).close(); made.append(str(n))"
        )
    mesh.wait_until_healthy()
    assert (refusal["code"], refusal["in_doubt"]) == ("unavailable", False)
    assert python("len(made) > 1, sorted(made) == [k.decode() for k in v.scan()]") == (True, True)


def test_a_conflict_and_a_bodys_error_wait_for_the_mesh(mesh: Mesh, launch: Launch) -> None:
    python = launch(timeout=2).run(*START, "async def main(call): await call")
    with mesh.frozen():
        python.run("conflict = a.apply(Batch().expect('key', 'other').put('key', ''))")
        python.run("failing = a.transact(lambda tx: {}[tx.get('key')])")
        for call in ("conflict", "failing"):
            assert python.failure(f"asyncio.run(main({call}))")["code"] == "unavailable"
    mesh.wait_until_healthy()


@pytest.mark.parametrize("turns", [0, 1, 2], ids=["unstarted", "in-the-queue", "taken"])
@pytest.mark.parametrize(
    ("call", "left"),
    [("a.put('key', 'made')", b"made"), ("a.transact(declines)", None)],
    ids=["accepted", "declined"],
)
def test_cancelling_neither_takes_a_write_back_nor_ends_the_instance(
    launch: Launch, turns: int, call: str, left: bytes | None
) -> None:
    python = launch().run(
        *START,
        "def declines(tx): tx.put('key', 'dropped'); raise KeyError",
        "async def main():",
        f"    call = asyncio.create_task({call})",
        f"    if {turns} > 0: await asyncio.sleep(0)",
        # Calls end in order, so the call has ended after this.
        "    v.get('key')",
        f"    if {turns} > 1: a._shared.thread.calls._end_calls()",
        "    call.cancel()",
        "    await asyncio.wait([call])",
        "    return call.cancelled(), await a.get('key')",
    )
    assert python("asyncio.run(main())") == (True, left)


def test_a_call_is_awaited_on_any_loop_even_while_the_one_that_made_it_is_blocked(
    launch: Launch,
) -> None:
    python = launch().run(
        *START,
        "from concurrent.futures import ThreadPoolExecutor",
        "async def main():",
        "    return ThreadPoolExecutor().submit(asyncio.run, a.put('k', '')).result()",
    )
    assert python("asyncio.run(main()) - v.epoch") == 1


def test_a_write_that_is_awaited_after_a_close_is_acked_or_in_doubt(launch: Launch) -> None:
    python = launch().run(
        *START,
        "loopless = a.put('first', '')",
        "async def main():",
        "    put = a.put('second', '')",
        "    await a.close()",
        "    return await put",
        "epoch = v.epoch",
    )
    assert python("asyncio.run(main()) - epoch") == 2
    assert python.failure("asyncio.run(loopless)")["in_doubt"]


def test_calls_that_nobody_awaits_keep_no_memory(launch: Launch) -> None:
    python = launch().run(
        *START,
        "v.put('key', bytes(1 << 20))",
        "def resident(): return int(open('/proc/self/statm').read().split()[1]) * 4096",
        "before = resident()",
        "for _ in range(500): a.get('key').close()",
    )
    assert python("resident() - before") < 100 << 20


@pytest.mark.parametrize("call", ["attest", "prove"])
def test_evidence_needs_no_thread_and_fails_with_the_volumes_timeout(
    mesh: Mesh, launch: Launch, call: str
) -> None:
    python = launch(timeout=2).run(
        *START,
        "from concurrent.futures import ThreadPoolExecutor",
        "async def main(count):",
        # This executor refuses all work.
        "    pool = ThreadPoolExecutor(); pool.shutdown()",
        "    asyncio.get_running_loop().set_default_executor(pool)",
        f"    calls = (a.{call}('nonce') for _ in range(count))",
        "    return await asyncio.gather(*calls, return_exceptions=True)",
    )
    assert python(f"asyncio.run(main(1)) == [v.{call}('nonce')]")
    with mesh.frozen():
        assert python("{end.code for end in asyncio.run(main(200))}") == {"unavailable"}
    mesh.wait_until_healthy()
