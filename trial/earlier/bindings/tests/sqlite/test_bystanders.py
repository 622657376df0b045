"""Work that a body runs on its thread, and that is not its own."""

import pytest
from evaluated import Launch, Python
from harness import Mesh


@pytest.fixture
def python(launch: Launch) -> Python:
    first = launch().run("v = Volume.open()")
    first.run(*(f"v.connect({name!r}).execute('CREATE TABLE t (v)')" for name in ("db", "other")))
    first.guest.finish()
    return launch(timeout=5).run(
        "import asyncio",
        "v = Volume.open()",
        "db, other = (v.connect(name, isolation_level=None) for name in ('db', 'other'))",
        "twin = v.connect('db', isolation_level=None, timeout=0)",
        "for it in db, other, twin: it.execute('SELECT * FROM t').fetchall()",
        "outcomes = []",
        "async def pay(connection):",
        "    try: connection.execute('INSERT INTO t VALUES (0)')",
        "    except sqlite3.Error: outcomes.append('refused')",
        "    else: outcomes.append('paid')",
        "loop = asyncio.new_event_loop()",
        "def wait(*_): loop.run_until_complete(asyncio.sleep(0))",
    )


@pytest.mark.parametrize("connection", ["other", "twin", "db"])
def test_another_tasks_commit_waits_for_the_mesh_while_a_body_runs_the_loop(
    mesh: Mesh, python: Python, connection: str
) -> None:
    python.run(f"task = loop.create_task(pay({connection}))")
    with mesh.frozen():
        assert python.failure("transact(db, wait)")["code"] == "unavailable"
    mesh.wait_until_healthy()
    assert python("outcomes") == ["refused"]


def test_a_body_inside_a_task_waits_for_nothing(mesh: Mesh, python: Python) -> None:
    python.run(
        "task = loop.create_task(pay(other)); transact(db, wait)",
        "def body(tx): tx.execute('INSERT INTO t VALUES (1)'); outcomes.append('went on')",
        "async def call(): transact(db, body)",
    )
    with mesh.frozen():
        assert python.failure("loop.run_until_complete(call())")["in_doubt"]
    mesh.wait_until_healthy()
    assert python("outcomes") == ["paid", "went on"]
