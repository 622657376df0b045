"""SQL calls from `asyncio`."""

import pytest
from evaluated import Launch, Python
from harness import Mesh
from test_failures import FILL, IN_MEMORY, STORED
from test_interruptions import IN_CHILD

INSERT = "db.execute('INSERT INTO t VALUES (?)', [{}])"
HOLD_UP = ("import threading; go = threading.Event()", "db.transact(lambda _: go.wait(60)).close()")
"""The connection's later calls start only after `go.set()`."""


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


@pytest.mark.parametrize("value", ["buffer", "memoryview(buffer)", "Box()"])
@pytest.mark.parametrize("row", ["[{}]", "{{'v': {}}}"])
def test_a_call_saves_the_values_that_it_was_given(launch: Launch, value: str, row: str) -> None:
    python = connect(launch()).run(
        "buffer, sql = bytearray(1), 'INSERT INTO t VALUES (:v)'",
        "class Box: __conform__ = lambda *_: bytes(buffer)",
        "def rows(numbers):",
        f"    for buffer[0] in numbers: yield {row.format(value)}",
        *HOLD_UP,
        "calls = [db.execute(sql, row) for row in rows(range(3))]",
        "calls += db.executemany(sql, rows(range(3, 6))),",
        "buffer[0] = 9; go.set(); run(ends(*calls))",
    )
    assert python(STORED) == [bytes([number]) for number in range(6)]


def test_a_failure_to_bind_is_the_result_of_its_call(launch: Launch) -> None:
    python = connect(launch()).run(
        f"calls = [{INSERT.format('object()')}]",
        "calls += db.executemany('INSERT INTO t VALUES (?)', ([1 / n] for n in (1, 0))),",
        "plain = sqlite3.connect(':memory:'); plain.row_factory = sqlite3.Row",
        "calls += db.execute('INSERT INTO t VALUES (?)', plain.execute('SELECT 7').fetchone()),",
    )
    kinds = python("[type(it).__name__ for it in run(ends(*calls))]")
    assert (kinds, python(STORED)) == (["ProgrammingError", "ZeroDivisionError", "Cursor"], [7])


@pytest.mark.parametrize(
    "call",
    [
        "db.executemany('INSERT INTO t VALUES (randomblob(?))', [[{}]])",
        "db.executescript('INSERT INTO t VALUES (randomblob({}))')",
    ],
    ids=["many", "script"],
)
def test_a_failure_of_the_volume_is_sqlite3s_error_with_the_true_flags(
    mesh: Mesh, launch: Launch, call: str
) -> None:
    python = connect(launch(IN_MEMORY)).run(FILL)
    python.guest.finish()
    python = connect(launch(IN_MEMORY, timeout=3)).run(
        "def failure(call):",
        "    (error,) = run(ends(call))",
        "    return type(error).__name__, cause(error).code, cause(error).in_doubt",
    )
    assert python(f"failure({call.format(2 << 20)})")[:2] == ("OperationalError", "too_large")
    with mesh.frozen():
        assert python(f"failure({call.format(9)})") == ("OperationalError", "unavailable", True)
        assert python("failure(db.transact(id))")[:2] == ("Unavailable", "unavailable")
    mesh.wait_until_healthy()
    assert len(python(STORED)) == 1


FAMILY = """
    PRAGMA foreign_keys = ON;
    CREATE TABLE parent (id INTEGER PRIMARY KEY);
    CREATE TABLE child (up REFERENCES parent ON DELETE CASCADE);
    INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1);
"""
REBUILD = """
    CREATE TABLE new (id INTEGER PRIMARY KEY, note DEFAULT '; PRAGMA foreign_keys = 0;');
    INSERT INTO new (id) SELECT id FROM parent; DROP TABLE parent; ALTER TABLE new RENAME TO parent;
"""
CHILDREN = "run(db.execute('SELECT count(*), (SELECT * FROM pragma_foreign_keys) FROM child'))"


@pytest.mark.parametrize(
    "off", ["PRAGMA foreign_keys=OFF", "-- it's off;\n pragma/**/main . [FOREIGN_KEYS] (0)"]
)
def test_a_script_sets_foreign_keys_at_its_ends_or_is_refused(launch: Launch, off: str) -> None:
    def script(text: str) -> str:
        return f"run(db.executescript({text!r}))"

    python, on = connect(launch()).run(script(FAMILY)), "PRAGMA foreign_keys = ON; -- done"
    assert python(f"{CHILDREN}.fetchone()") == (1, 1)
    python.run(script(f"PRAGMA user_version = 1; {off}; {REBUILD} {on}"))
    assert python(f"{CHILDREN}.fetchone()") == (1, 1)
    assert python.failure(script(f"{off}; {REBUILD} FAIL; {on}"))["error"] == "OperationalError"
    assert python(f"{CHILDREN}.fetchone()") == (1, 1)
    assert "syntax error" in python.failure(script("SELECT 1; PRAGMA foreign_keys=1 x"))["message"]
    unfinished = python.failure(script("DELETE FROM child; PRAGMA foreign_keys ="))
    assert unfinished["message"] == "incomplete input"
    for call in (f"transact(lambda tx: tx.execute({off!r}))", f"executemany({off!r}, [()])"):
        assert "before the closure" in python.failure(f"run(db.{call})")["message"]
    midway = python.failure(script(f"INSERT INTO t VALUES (1); {off}; {REBUILD} {on}"))
    assert (midway["error"], "foreign_keys" in midway["message"]) == ("ProgrammingError", True)
    assert python(f"{CHILDREN}.fetchone(), {STORED}") == ((1, 1), [])


@pytest.mark.parametrize("close", ["close()", "__aexit__()"])
def test_a_volumes_close_waits_for_the_earlier_sql_calls(launch: Launch, close: str) -> None:
    python = connect(launch()).run(
        *HOLD_UP,
        f"calls = [{INSERT.format('n')} for n in range(50)]",
        "threading.Timer(0.3, go.set).start()",
        f"run(aio.Volume(v).{close})",
    )
    assert python("{it.rowcount for it in run(ends(*calls))}") == {1}
    assert connect(launch())(STORED) == list(range(50))


@pytest.mark.parametrize("end", ["close", "destroy"])
def test_no_call_overtakes_the_end_of_its_volume(launch: Launch, end: str) -> None:
    python = connect(launch()).run(
        *HOLD_UP,
        f"aio.Volume(v).{end}().close()",
        f"calls = {INSERT.format(1)}, aio.Volume(v).get('key'), aio.Volume(v).connect('other')",
        "go.set()",
    )
    assert python("[cause(it).in_doubt for it in run(ends(*calls))]") == [False] * 3
    if end == "destroy":
        assert launch().failure("Volume.open()")["code"] == "destroyed"


def test_a_deletion_of_a_database_has_its_place_among_the_calls(launch: Launch) -> None:
    python = connect(launch()).run(
        *HOLD_UP,
        f"calls = {INSERT.format(1)}, db.close(), aio.Volume(v).delete_database('db')",
        "opening = aio.Volume(v).connect('db')",
        "run(run(aio.Volume(v).connect('other')).execute('SELECT 1')); go.set()",
        "run(run(opening).execute('CREATE TABLE t AS SELECT 2 AS v'))",
    )
    assert python(f"run(ends(*calls))[1:], {STORED}") == ([None, None], [2])


def test_a_script_sets_the_layout_of_a_new_database(launch: Launch) -> None:
    script = (
        "PRAGMA user_version; PRAGMA page_size = 1024; PRAGMA auto_vacuum = 1; CREATE TABLE t (v)"
    )
    python = connect(launch()).run(
        "new = run(aio.Volume(v).connect('new'))", f"run(new.executescript({script!r}))"
    )
    layout = "SELECT * FROM pragma_page_size, pragma_auto_vacuum"
    assert python(f"run(new.execute({layout!r})).fetchone()") == (1024, 1)


@pytest.mark.parametrize("earlier", [("go = threading.Event()",), HOLD_UP], ids=["lone", "second"])
def test_a_call_that_is_refused_for_lack_of_a_thread_never_runs(
    launch: Launch, earlier: tuple[str, ...]
) -> None:
    python = connect(launch()).run(
        "import threading; db = run(aio.Volume(v).connect('db')); accepted = []",
        *earlier,
        "threading.stack_size(1 << 60)",
        f"try: {INSERT.format(1)}.close(); accepted.append(1)",
        "except RuntimeError: pass",
        "threading.stack_size(0)",
        f"last = {INSERT.format(2)}; go.set(); run(last)",
    )
    assert python(STORED) == python("[*accepted, 2]")


def test_nor_does_such_a_connect_leave_its_database_open(launch: Launch) -> None:
    python = connect(launch()).run(
        "import threading; opening = Volume.connect",
        "Volume.connect = lambda *it, **how: threading.stack_size(1 << 60) or opening(*it, **how)",
        "try: run(aio.Volume(v).connect('new'))",
        "except RuntimeError as error: kept = error",
    )
    assert python("v.delete_database('new')", "type(kept).__name__") == "RuntimeError"
