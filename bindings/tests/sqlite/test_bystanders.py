"""Work that a body runs on its thread, or has another thread do, and that is not its own."""

import pytest
from evaluated import Launch, Python
from harness import Mesh
from test_failures import PAUSE, fail_after_pause


class NotInDoubt(Exception):
    """The known issue, as opposed to any other failure of the test."""


@pytest.fixture
def python(launch: Launch) -> Python:
    first = launch().run("v = Volume.open()")
    first.run(*(f"v.connect({name!r}).execute('CREATE TABLE t (v)')" for name in ("db", "other")))
    first.guest.finish()
    return launch(timeout=5).run(
        "import asyncio",
        "v = Volume.open()",
        "db, other = (v.connect(name, isolation_level=None) for name in ('db', 'other'))",
        "plain = sqlite3.Connection(v.uri('other'), uri=True, isolation_level=None)",
        "for it in db, other, plain: it.execute('SELECT * FROM t').fetchall()",
        "outcomes = []",
        "async def pay(connection):",
        "    try: connection.execute('INSERT INTO t VALUES (0)')",
        "    except sqlite3.Error: outcomes.append('refused')",
        "    else: outcomes.append('paid')",
        "loop = asyncio.new_event_loop()",
        "def wait(*_): loop.run_until_complete(asyncio.sleep(0))",
    )


@pytest.mark.parametrize(
    ("call", "connection"),
    [
        ("transact(db, wait)", "other"),
        ("transact(db, wait)", "plain"),
        ("sharing(wait)", "other"),
        ("withhold(wait)", "other"),
        ("withhold(wait)", "plain"),
    ],
    ids=["closure", "closure_and_plain_class", "sharing", "withhold", "withhold_and_plain_class"],
)
def test_another_tasks_commit_waits_for_the_mesh_while_a_body_runs_the_loop(
    mesh: Mesh, python: Python, call: str, connection: str
) -> None:
    python.run(f"task = loop.create_task(pay({connection}))")
    with mesh.frozen():
        assert python.failure(call)["code"] == "unavailable"
    mesh.wait_until_healthy()
    assert python("outcomes") == ["refused"]


def test_a_body_inside_a_task_waits_for_nothing(mesh: Mesh, python: Python) -> None:
    python.run(
        "sharing(wait); loop.run_until_complete(pay(other))",
        "def body(): db.execute('INSERT INTO t VALUES (1)'); outcomes.append('went on')",
        "async def call(): sharing(body)",
    )
    with mesh.frozen():
        assert python.failure("loop.run_until_complete(call())")["in_doubt"]
    mesh.wait_until_healthy()
    assert python("outcomes") == ["paid", "went on"]


@pytest.mark.xfail(strict=True, raises=NotInDoubt, reason="a call is known by its thread")
def test_known_issue_a_call_is_in_doubt_if_another_thread_has_written_for_it(
    mesh: Mesh, python: Python
) -> None:
    python.run(
        PAUSE,
        "from concurrent.futures import ThreadPoolExecutor",
        "def body():",
        "    db.execute('SELECT * FROM t').fetchall()",
        "    ThreadPoolExecutor().submit(v.put, b'paid', b'1').result(); pause()",
    )
    in_doubt, _ = fail_after_pause(mesh, python, "sharing(body)")
    assert python("v.get(b'paid')") == b"1"
    if not in_doubt:
        raise NotInDoubt
