"""What Python's connections say of a failure, and how they go on after it."""

import pytest
from evaluated import Launch, Python
from harness import Mesh

CONNECT = (
    "v = Volume.open()",
    "db = v.connect('db', isolation_level=None, check_same_thread=False)",
    "db.execute('CREATE TABLE IF NOT EXISTS t (v UNIQUE)')",
)
STORED = "[v for (v,) in v.connect('db').execute('SELECT v FROM t ORDER BY rowid')]"
PAUSE = "def pause(): import sys; print(flush=True); sys.stdin.readline()"


def fail_after_pause(mesh: Mesh, python: Python, call: str) -> tuple[bool, bool]:
    """Freezes the mesh where `call` pauses. Gives its error's `in_doubt` and `rolled_back`."""
    python.start(call)
    assert python.guest.receive() == ""
    with mesh.frozen():
        python.guest.send("")
        failure = python.failure()
    mesh.wait_until_healthy()
    return failure["in_doubt"], failure["rolled_back"]


def test_many_statements_are_in_doubt_once_one_of_them_has_committed(
    mesh: Mesh, launch: Launch
) -> None:
    python = launch(timeout=3).run(*CONNECT, PAUSE, "db.create_function('pause', 0, pause)")
    rows = "([n] for n in (1, 2) if n == 1 or not pause())"
    many = f"db.executemany('INSERT INTO t VALUES (?)', {rows})"
    assert fail_after_pause(mesh, python, many) == (True, False)
    script = "db.executescript('INSERT INTO t VALUES (3); SELECT pause(); DELETE FROM t')"
    assert fail_after_pause(mesh, python, script) == (True, False)
    script = "db.executescript('SELECT pause(); DELETE FROM t')"
    assert fail_after_pause(mesh, python, script) == (False, False)
    assert python(STORED) == [1, 3]


def test_a_script_that_fails_at_a_query_leaves_none_of_its_writes_pending(
    mesh: Mesh, launch: Launch
) -> None:
    python = launch(timeout=3).run(*CONNECT, PAUSE, "db.create_function('pause', 0, pause)")
    script = "BEGIN; INSERT INTO t VALUES (1); SELECT pause(); SELECT * FROM t; COMMIT"
    assert fail_after_pause(mesh, python, f"db.executescript({script!r})") == (False, True)
    assert python.failure("db.commit()")["rolled_back"]
    assert python(STORED) == []


def test_a_refusal_outlasts_the_statements_whose_errors_fts5_drops(
    mesh: Mesh, launch: Launch
) -> None:
    """SQLite 3.40 runs one in the prologue of the write."""
    schema = """INSERT INTO t VALUES ('secret'); CREATE VIRTUAL TABLE audit USING fts5 (line);
        CREATE TRIGGER noted AFTER UPDATE ON t BEGIN INSERT INTO audit VALUES ('used'); END"""
    python = launch(timeout=3).run(
        *CONNECT,
        f"db.executescript({schema!r})",
        "def deny(action, name, *_):",
        "    return int(action == sqlite3.SQLITE_PRAGMA and name != 'data_version')",
        "db.set_authorizer(deny)",
        "db.execute('BEGIN IMMEDIATE')",
    )
    with mesh.frozen():
        assert python.failure("db.execute('UPDATE t SET v = v RETURNING v')")["rolled_back"]
    mesh.wait_until_healthy()


@pytest.mark.parametrize("ending", ["commit", "rollback"])
def test_a_transaction_that_a_blob_has_failed_is_ended_like_any_other(
    mesh: Mesh, launch: Launch, ending: str
) -> None:
    python = launch(timeout=3).run(*CONNECT, "db.isolation_level = 'DEFERRED'")
    python.run("db.execute('CREATE TABLE b AS SELECT zeroblob(4) AS v')")
    python.run("db.execute('INSERT INTO t VALUES (2)')")
    with mesh.frozen():
        assert python.failure("db.blobopen('b', 'v', 1)")["rolled_back"]
    mesh.wait_until_healthy()
    if ending == "commit":
        assert python.failure("db.commit()")["rolled_back"]
    else:
        python.run("db.rollback()")
    python.run("db.execute('INSERT INTO t VALUES (1)')", "db.commit()")
    assert python(STORED) == [1]


@pytest.mark.parametrize("commit", ["db.commit()", "with db: pass"])
def test_without_autocommit_a_commit_in_doubt_is_followed_by_a_new_transaction(
    mesh: Mesh, launch: Launch, commit: str
) -> None:
    python = launch(timeout=3).run(*CONNECT)
    if python("hasattr(db, 'autocommit')"):
        python.run("db.autocommit = False")
    else:
        # It came with Python 3.12.
        python.run("db.autocommit = False", "db.execute('BEGIN')")
    python.run("db.execute('INSERT INTO t VALUES (1)')")
    with mesh.frozen():
        assert python.failure(commit)["in_doubt"]
    mesh.wait_until_healthy()
    python.failure("with db:", "    for n in (2, 1): db.execute('INSERT INTO t VALUES (?)', [n])")
    assert python(STORED) == [1]


def test_a_write_with_returning_takes_no_other_threads_write_into_its_rollback(
    launch: Launch,
) -> None:
    python = launch().run(
        *CONNECT,
        "from threading import Thread",
        "other = Thread(target=db.execute, args=['INSERT INTO t VALUES (1)'])",
        "class Slow:",
        "    def __conform__(self, _): other.start(); other.join(1); return 2",
    )
    clash = "db.execute('INSERT INTO t VALUES (?1), (?1) RETURNING v', [Slow()])"
    assert python.failure(clash)["error"] == "IntegrityError"
    assert python("other.join()", STORED) == [1]


def test_only_writes_are_wrapped_whatever_words_a_statement_has(launch: Launch) -> None:
    python = launch().run(*CONNECT, "db.execute('SAVEPOINT part /* returning */')")
    python.run("db.execute('INSERT INTO t VALUES (1)')", "db.rollback()")
    assert python(STORED) == []


def test_returning_works_through_the_first_connect_and_a_programs_own_class(launch: Launch) -> None:
    python = launch().run("v = Volume.open()", "class Own(sqlite3.Connection): pass")
    python.run("first = sqlite3.connect(v.uri('db'), uri=True, isolation_level=None)")
    python.run(*CONNECT[1:], "own = v.connect('db', isolation_level=None, factory=Own)")
    for number, name in enumerate(("first", "own")):
        insert = f"{name}.execute('INSERT INTO t VALUES ({number}) RETURNING v')"
        assert python(f"{insert}.fetchall()") == [(number,)]
    assert python("isinstance(own, Own) and type(sqlite3.connect('')) is sqlite3.Connection")
    assert python(STORED) == [0, 1]


def test_a_commit_does_not_wait_for_the_body_of_a_transaction_on_other_keys(launch: Launch) -> None:
    python = launch().run(
        *CONNECT,
        "from threading import Thread",
        "other = Thread(target=db.execute, args=['INSERT INTO t VALUES (1)'])",
        "def body(tx): other.start(); other.join(30); return other.is_alive()",
    )
    assert python("v.transact(body)") is False
    inside = python.failure("v.transact(lambda tx: db.execute('INSERT INTO t VALUES (2)'))")
    assert inside["code"] == "bad_request"
    assert python(STORED) == [1]
