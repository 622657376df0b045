"""SQL calls from `asyncio`."""

import pytest
from evaluated import Launch, Python
from harness import Mesh
from test_failures import STORED
from test_interruptions import IN_CHILD

INSERT = "db.execute('INSERT INTO t VALUES (?)', [{}])"


def connect(python: Python) -> Python:
    return python.run(
        "import asyncio; from tallyguard import aio",
        "run = asyncio.Runner().run",
        "v = Volume.open(); db = run(aio.Volume(v).connect('db'))",
        "run(db.executescript('CREATE TABLE IF NOT EXISTS t (v UNIQUE)'))",
        "async def ends(*calls): return await asyncio.gather(*calls, return_exceptions=True)",
    )


def test_calls_run_in_the_order_of_their_methods_and_each_has_its_own_outcome(
    launch: Launch,
) -> None:
    python = connect(launch()).run(
        "row = [1]",
        "calls = [db.execute('INSERT INTO t VALUES (?)', row)]; row[0] = 9",
        f"calls += {INSERT.format(1)}, db.executemany('INSERT INTO t VALUES (?)', [[2], [3]])",
        "calls += db.executemany('INSERT INTO t VALUES (?)', [[4], [1]]),",
        "calls += db.transact(lambda _: 1 / 0),",
        "calls += db.transact(lambda tx: 'done'), db.execute('SELECT v FROM t')",
        "found = run(ends(*calls[::-1]))[::-1]",
    )
    assert python("[type(it).__name__ for it in found]") == [
        *("Cursor", "IntegrityError", "Cursor", "IntegrityError", "ZeroDivisionError"),
        *("str", "Cursor"),
    ]
    assert python("found[0].lastrowid, found[2].rowcount, found[6].fetchall()") == (
        1,
        2,
        [(1,), (2,), (3,)],
    )
    python.run(f"last = {INSERT.format(5)}", "run(db.close())")
    assert python.failure(INSERT.format(6))["error"] == "ProgrammingError"
    assert python(f"run(last).rowcount, {STORED}") == (1, [1, 2, 3, 5])


@pytest.mark.parametrize("sql", ["BEGIN", "SAVEPOINT a", "COMMIT"])
def test_no_transaction_outlasts_a_call(launch: Launch, sql: str) -> None:
    python = connect(launch())
    python.failure(f"run(db.execute({sql!r}))")
    assert python(f"run({INSERT.format(1)})", STORED) == [1]
    python.run("db.blocking.execute('BEGIN')")
    for call in (INSERT.format(2), "db.transact(id)"):
        python.failure(f"run({call})")
    assert python("db.blocking.commit()", STORED) == [1]


def test_calls_wait_for_the_mesh_together_while_the_loop_runs(mesh: Mesh, launch: Launch) -> None:
    python = connect(launch(timeout=60)).run(
        "ran = []",
        "def body(tx): ran.append(tx.execute('INSERT INTO t VALUES (?)', [len(ran)]).lastrowid)",
        "async def start():",
        "    tasks = [asyncio.create_task(db.transact(body)) for _ in range(64)]",
        "    while len(ran) < 64: await asyncio.sleep(0.01)",
        "    return tasks",
    )
    with mesh.frozen():
        assert python("tasks = run(start())", "any(it.done() for it in tasks)") is False
        python.run("tasks[0].cancel()")
    assert python("run(ends(*tasks))[1:]") == [None] * 63
    assert python(STORED) == list(range(64))


def test_a_bodys_stop_iteration_ends_its_call(launch: Launch) -> None:
    call = "db.transact(lambda tx: next(tx.execute('INSERT INTO t VALUES (1)')))"
    python = connect(launch())
    assert python.failure(f"run(asyncio.wait_for({call}, 60))")["error"] == "RuntimeError"
    assert python(STORED) == []


def test_a_child_of_fork_gets_an_error(launch: Launch) -> None:
    python = connect(launch()).run("import os, signal", *IN_CHILD)
    assert python(f"in_child(lambda: asyncio.run({INSERT.format(1)}))") == 7


def test_a_fenced_instance_is_told_nothing(launch: Launch) -> None:
    old = connect(launch()).run(f"run({INSERT.format(1)})")
    launch().run("Volume.open()")
    for call in (INSERT.format(1), "db.execute('SELECT * FROM t')", "db.transact(lambda _: 1 / 0)"):
        assert old.failure(f"run({call})")["error"] == "Fenced", call
