"""A call that returns outside a transaction is acked, whatever has cut into an earlier one."""

from pathlib import Path

import pytest
from evaluated import Launch
from harness import Mesh
from test_failures import CONNECT, STORED

CALLS = [
    "execute",
    "returning",
    "failed returning",
    "query",
    "executemany",
    "executemany of an iterator",
    "executescript",
    "with",
    "failed with",
    "with and a failed commit",
    "transact",
    "failed transact",
    "withhold",
    "commit and rollback",
    "backup",
]
INSERT = "db.execute('INSERT INTO t VALUES (1)')"
OPEN_QUERY = "rows = db.execute('VALUES (1), (2), (3) UNION ALL SELECT v FROM t')"


@pytest.mark.parametrize("name", CALLS)
@pytest.mark.parametrize("check", ["raising({!r})", "writing({!r})"])
def test_a_signal_at_any_bytecode_loses_nothing(launch: Launch, check: str, name: str) -> None:
    source = Path(__file__).with_name("every_bytecode.py").read_text()
    launch().run(source, check.format(name))


def test_returning_on_a_closed_cursor_leaves_no_transaction(launch: Launch) -> None:
    python = launch().run(*CONNECT, "(cursor := db.cursor()).close()")
    failure = python.failure("cursor.execute('INSERT INTO t VALUES (2) RETURNING v')")
    assert failure["error"] == "ProgrammingError"
    assert python(INSERT, STORED) == [1]


def test_a_converters_error_leaves_no_unfinished_write(launch: Launch) -> None:
    python = launch().run(*CONNECT, "cursor = db.cursor()", "db.text_factory = int")
    python.failure("cursor.execute('INSERT INTO t VALUES (?), (2) RETURNING v', ['a'])")
    assert python(INSERT, STORED) == [1]


@pytest.mark.parametrize(
    "call",
    [
        "db.execute('INSERT INTO t VALUES (?) RETURNING v', [Interrupting()])",
        "transact(db, interrupted)",
        "with db: db.execute('BEGIN'); interrupted(db)",
    ],
)
def test_a_rollback_that_an_interrupt_has_failed_is_made_later(launch: Launch, call: str) -> None:
    python = launch().run(
        *CONNECT,
        "class Interrupting:",
        "    def __conform__(self, _): db.interrupt(); raise KeyError",
        "def interrupted(db): db.execute('INSERT INTO t VALUES (2)'); db.interrupt(); 1 / 0",
        OPEN_QUERY,
    )
    python.failure(call)
    assert python.failure(INSERT)["message"] == "interrupted"
    python.run("rows.close()")
    if "with" not in call:
        assert python.failure("sqlite3.Cursor(db).execute('DELETE FROM t')")["rolled_back"]
    assert python(INSERT, STORED) == [1]


def test_an_interrupted_closures_own_query_does_not_keep_the_lock(launch: Launch) -> None:
    python = launch().run(*CONNECT, f"def body(db): {INSERT}; {OPEN_QUERY}; db.interrupt(); 1 / 0")
    assert python.failure("transact(db, body)")["error"] == "ZeroDivisionError"
    python.run("v.connect('db', timeout=0).executescript('INSERT INTO t VALUES (2)')")
    assert python(STORED) == [2]


def test_a_closure_is_refused_in_a_transaction_that_has_failed(mesh: Mesh, launch: Launch) -> None:
    python = launch(timeout=3).run(*CONNECT, "db.execute('BEGIN')")
    with mesh.frozen():
        assert python.failure(INSERT)["rolled_back"]
    mesh.wait_until_healthy()
    for call in (f"transact(db, lambda db: {INSERT} and 1 / 0)", INSERT):
        assert python.failure(call)["rolled_back"]
    assert python("db.rollback()", INSERT, STORED) == [1]


def test_a_closures_stop_iteration_comes_out(launch: Launch) -> None:
    python = launch().run(*CONNECT)
    assert python.failure(f"transact(db, lambda db: next({INSERT}))")["error"] == "StopIteration"
    assert python(STORED) == []


def test_with_a_handler_an_outage_is_still_a_volumes_error(mesh: Mesh, launch: Launch) -> None:
    python = launch(timeout=3).run(
        *CONNECT,
        "import signal; signal.signal(signal.SIGTERM, print)",
        "def flags(call, *arguments):",
        "    try: call(*arguments)",
        "    except Unavailable as error: return error.in_doubt, error.rolled_back",
    )
    with mesh.frozen():
        assert python(f"flags(withhold, lambda: {INSERT})") == (False, False)
        assert python(f"flags(transact, db, lambda db: {INSERT})") == (False, False)
    mesh.wait_until_healthy()
    assert python(f"db.in_transaction, {STORED}") == (False, [])


def test_a_block_on_the_wrong_thread_leaves_the_transaction_alone(launch: Launch) -> None:
    python = launch().run(
        *CONNECT,
        "from concurrent.futures import ThreadPoolExecutor",
        "db = v.connect('db')",
        INSERT,
        "def block():",
        "    with db: pass",
    )
    assert python.failure("ThreadPoolExecutor().submit(block).result()")
    assert python("hasattr(db, '__exit__')", "db.commit()", STORED) == [1]
