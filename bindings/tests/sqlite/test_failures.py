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
BLOB = "v.connect('db').execute('SELECT hex(v) FROM b').fetchone()[0]"
PAUSE = "def pause(): import sys; print(flush=True); sys.stdin.readline()"
DENY_SAVEPOINTS = "db.set_authorizer(lambda action, *_: int(action == sqlite3.SQLITE_SAVEPOINT))"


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


@pytest.mark.parametrize("policy", ["pass", DENY_SAVEPOINTS], ids=["any", "no_savepoints"])
@pytest.mark.parametrize("ending", ["commit", "rollback"])
def test_a_transaction_that_a_blob_has_failed_is_ended_like_any_other(
    mesh: Mesh, launch: Launch, ending: str, policy: str
) -> None:
    python = launch(timeout=3).run(*CONNECT, "db.isolation_level = 'DEFERRED'", policy)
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


def test_a_write_by_a_withheld_querys_function_is_rolled_back(mesh: Mesh, launch: Launch) -> None:
    python = launch(timeout=3).run(*CONNECT, "db.execute('BEGIN')")
    python.run("def spend(): db.execute('INSERT INTO t VALUES (1)')")
    python.run("db.create_function('spend', 0, spend)")
    with mesh.frozen():
        assert python.failure("sharing(lambda: db.execute('SELECT spend()'))")["rolled_back"]
    mesh.wait_until_healthy()
    assert python.failure("db.commit()")["rolled_back"]
    assert python(STORED) == []


def test_a_read_settles_a_script_that_has_committed_and_then_failed_inside_begin(
    mesh: Mesh, launch: Launch
) -> None:
    python = launch(timeout=3).run(*CONNECT, PAUSE, "db.create_function('pause', 0, pause)")
    script = "INSERT INTO t VALUES (1); BEGIN; INSERT INTO t VALUES (2); SELECT pause(); "
    for ending in ("DELETE FROM t", "SELECT * FROM t"):
        call = f"db.executescript({script + ending!r})"
        assert fail_after_pause(mesh, python, call) == (True, False)
        assert python("db.execute('SELECT v FROM t').fetchall()") == [(1,)]
        assert python.failure("db.execute('INSERT INTO t VALUES (3)')")["rolled_back"]
        python.run("db.rollback()", "db.execute('DELETE FROM t')")


@pytest.mark.parametrize(
    "call", ["db.execute('INSERT INTO t VALUES (3) RETURNING v')", "transact(db, id)"]
)
def test_no_hidden_rollback_ends_a_transaction_that_a_blob_has_failed(
    mesh: Mesh, launch: Launch, call: str
) -> None:
    python = launch(timeout=3).run(*CONNECT, "db.execute('CREATE TABLE b AS SELECT zeroblob(4) v')")
    python.run("db.execute('BEGIN')", "db.execute('INSERT INTO t VALUES (2)')")
    with mesh.frozen():
        assert python.failure("db.blobopen('b', 'v', 1)")["rolled_back"]
    mesh.wait_until_healthy()
    for rest in (call, "db.execute('INSERT INTO t VALUES (4)')", "db.commit()"):
        assert python.failure(rest)["rolled_back"], rest
    assert python(STORED) == []


@pytest.mark.parametrize("level", [None, "DEFERRED"])
def test_returning_works_in_a_script_and_after_marks_that_sqlite_skips(
    launch: Launch, level: str | None
) -> None:
    python = launch().run(*CONNECT, f"db.isolation_level = {level!r}")
    script = """INSERT INTO t VALUES ('a;') RETURNING v; -- it's; a comment
        CREATE TRIGGER g AFTER DELETE ON t BEGIN SELECT 1; SELECT 2; END;
        BEGIN; DELETE FROM t RETURNING v; ROLLBACK;; INSERT INTO t VALUES (1), (2) RETURNING v"""
    assert python(f"db.executescript({script!r}).fetchall(), db.isolation_level") == ([], level)
    for number, mark in ((3, ";"), (4, "\ufeff")):
        insert = f"{mark} INSERT INTO t VALUES ({number}) RETURNING v"
        assert python(f"db.execute({insert!r}).fetchall()") == [(number,)]
    clash = "INSERT INTO t VALUES (5); INSERT INTO t VALUES (6), (1) RETURNING v; DELETE FROM t"
    assert python.failure(f"db.executescript({clash!r})")["error"] == "IntegrityError"
    assert python(f"db.in_transaction, {STORED}") == (False, ["a;", 1, 2, 3, 4, 5])


def test_a_generators_own_error_tells_of_the_rows_before_it(mesh: Mesh, launch: Launch) -> None:
    python = launch(timeout=3).run(*CONNECT, PAUSE)
    python.run("def rows(n): yield [n]; pause(); v.get('key')")
    many = "db.executemany('INSERT INTO t VALUES (?)', rows({}))"
    assert fail_after_pause(mesh, python, many.format(1)) == (True, False)
    python.run("db.execute('BEGIN')")
    assert fail_after_pause(mesh, python, many.format(2)) == (False, True)
    assert python.failure("db.commit()")["rolled_back"]
    assert python(STORED) == [1]


def test_a_withheld_bodys_own_error_tells_of_its_earlier_commits(launch: Launch) -> None:
    python = launch().run(
        *CONNECT,
        "def body():",
        "    db.execute('INSERT INTO t VALUES (1)')",
        "    db.execute('CREATE TABLE u AS SELECT randomblob(270000000) AS v')",
    )
    failure = python.failure("sharing(body)")
    assert (failure["code"], failure["in_doubt"]) == ("too_large", True)
    assert python(STORED) == [1]


def test_a_withheld_write_to_another_threads_blob_is_rolled_back(
    mesh: Mesh, launch: Launch
) -> None:
    python = launch(timeout=3).run(*CONNECT, "db.execute('CREATE TABLE b AS SELECT zeroblob(1) v')")
    python.run("from concurrent.futures import ThreadPoolExecutor", "db.execute('BEGIN')")
    python.run("blob = ThreadPoolExecutor().submit(db.blobopen, 'b', 'v', 1).result()")
    python.run("other = v.connect('db')")
    with mesh.frozen():
        failure = python.failure("sharing(lambda: (blob.write(b'x'), other.execute('SELECT 1')))")
    mesh.wait_until_healthy()
    assert failure["rolled_back"]
    python.run("blob.close()")
    assert python.failure("db.execute('COMMIT')")["rolled_back"]
    assert python(BLOB) == "00"


def with_blobs(launch: Launch) -> Python:
    """`elsewhere` runs a function on another thread, and `refuse` raises a volume's error."""
    return launch().run(
        *CONNECT,
        "db.execute('CREATE TABLE b AS SELECT zeroblob(1) v')",
        "from concurrent.futures import ThreadPoolExecutor",
        "elsewhere = lambda *call: ThreadPoolExecutor().submit(*call).result()",
        "refuse = lambda: v.put(b'k' * 100_000, b'')",
        "db.execute('BEGIN')",
    )


def test_so_is_a_write_to_a_blob_that_is_opened_and_closed_meanwhile(launch: Launch) -> None:
    python = with_blobs(launch).run(
        "def body():",
        "    with elsewhere(db.blobopen, 'b', 'v', 1) as blob: blob.write(b'x')",
        "    elsewhere(db.execute, 'SELECT 1')",
        "    refuse()",
    )
    assert python.failure("sharing(body)")["rolled_back"]
    assert python.failure("db.execute('COMMIT')")["rolled_back"]
    assert python(BLOB) == "00"


def test_it_is_in_doubt_if_the_other_thread_has_committed_it(launch: Launch) -> None:
    python = with_blobs(launch).run(
        "blob = elsewhere(db.blobopen, 'b', 'v', 1)",
        "body = lambda: (blob.write(b'x'), blob.close(), elsewhere(db.commit), refuse())",
    )
    assert python.failure("sharing(body)")["in_doubt"]
    assert python(BLOB) == "78"


def test_a_call_that_rolls_back_another_threads_blob_rolls_back_what_it_has_read_too(
    launch: Launch,
) -> None:
    python = with_blobs(launch).run(
        "blob = elsewhere(db.blobopen, 'b', 'v', 1)",
        "own = v.connect('own', isolation_level=None)",
        "own.executescript('BEGIN; CREATE TABLE u (v)')",
    )
    assert python.failure("sharing(lambda: (own.execute('SELECT 1'), refuse()))")["rolled_back"]
    assert python.failure("own.execute('COMMIT')")["rolled_back"]


def test_a_blob_that_another_thread_has_finished_with_is_left_alone(launch: Launch) -> None:
    python = with_blobs(launch).run(
        "def write():",
        "    with db.blobopen('b', 'v', 1) as blob: blob.write(b'x')",
        "    db.execute('SELECT 1')",
        "elsewhere(write)",
    )
    for step in ("db.commit()", "None"):
        failure = python.failure("sharing(refuse)")
        assert not failure["rolled_back"] and not failure["in_doubt"]
        python.run(step)
    assert python(BLOB) == "78"


def test_a_temporary_table_survives_changes_to_its_caches_size(launch: Launch) -> None:
    script = (
        "CREATE TEMP TABLE u (v); PRAGMA temp.cache_size = 9000; INSERT INTO u VALUES (1);"
        " PRAGMA temp.cache_size = 2; DELETE FROM u WHERE 0"
    )
    python = launch().run(*CONNECT, f"db.executescript({script!r})")
    assert python("db.execute('SELECT v FROM u').fetchall()") == [(1,)]


def test_a_script_that_fails_after_its_savepoint_says_so(mesh: Mesh, launch: Launch) -> None:
    python = launch(timeout=3).run(*CONNECT, PAUSE, "db.create_function('pause', 0, pause)")
    script = "db.executescript('SAVEPOINT a; SELECT pause(); SELECT v FROM t; RELEASE a')"
    assert fail_after_pause(mesh, python, script) == (False, True)
    python.run("db.rollback()", "db.execute('INSERT INTO t VALUES (1)')")
    assert python(STORED) == [1]


def test_an_exception_that_is_its_own_cause_comes_out(launch: Launch) -> None:
    python = launch().run(
        *CONNECT, "def fail(*_):", "    error = ValueError()", "    raise error from error"
    )
    many = "db.executemany('INSERT INTO t VALUES (?)', map(fail, [1]))"
    for call in ("sharing(fail)", "transact(db, fail)", many):
        assert python.failure(call)["error"] == "ValueError"


def test_a_script_with_returning_reads_no_row_and_keeps_its_transactions(launch: Launch) -> None:
    python = launch().run(*CONNECT, "import sqlite3", "sqlite3.register_converter('ODD', int)")
    python.run("db = v.connect('db', detect_types=sqlite3.PARSE_DECLTYPES)")
    script = """\ufeffCREATE TRIGGER g AFTER INSERT ON t BEGIN SELECT 1; END;
        CREATE TABLE e (v ODD); INSERT INTO e VALUES ('a') RETURNING v, CAST(x'ff' AS TEXT), ?;
        BEGIN; SELECT v FROM e; SAVEPOINT a; INSERT INTO t VALUES (7) RETURNING v; RELEASE a;
        ROLLBACK; SAVEPOINT "a""b"; SAVEPOINT b; SAVEPOINT [a"b]; ROLLBACK TO B; RELEASE b;
        INSERT INTO t VALUES (8) RETURNING v; ROLLBACK TO 'A"b'; RELEASE [a"b];
        INSERT INTO t VALUES (1) RETURNING v /* unended"""
    python.run(f"db.executescript({script!r})")
    assert python(f"db.in_transaction, {STORED}") == (False, [1])
    python.run("db.executescript('BEGIN; DELETE FROM t RETURNING v; SELECT 1')")
    assert python(f"db.in_transaction, {STORED}") == (True, [1])


@pytest.mark.parametrize("opening", ["PRAGMA integrity_check", "ATTACH '' AS side"])
def test_an_empty_side_database_survives_a_transaction_that_writes_nothing(
    launch: Launch, opening: str
) -> None:
    python = launch().run(*CONNECT, "db = v.connect('db')", f"db.execute({opening!r}).fetchall()")
    for sql in ["SELECT v FROM t", *(f"INSERT INTO t VALUES ({n})" for n in range(3))]:
        python.run(f"db.executescript('BEGIN IMMEDIATE; {sql}; COMMIT')")
    assert python(f"db.execute('PRAGMA integrity_check').fetchall(), {STORED}") == (
        [("ok",)],
        [0, 1, 2],
    )


FILL = "for n in range(255): v.put(f'other/{n}', bytes(1 << 20))"


def test_a_write_that_is_refused_at_its_first_row_says_so(launch: Launch) -> None:
    python = launch().run(
        *CONNECT,
        "db.execute('CREATE TABLE scans (id INTEGER PRIMARY KEY, name TEXT UNIQUE, image)')",
        FILL,
        "import os; db.execute('BEGIN')",
        "sql = 'REPLACE INTO scans (name, image) VALUES (?, ?) RETURNING id, length(image)'",
    )
    failure = python.failure("for n in range(20): [*db.execute(sql, [n, os.urandom(300_000)])]")
    assert (failure["code"], failure["rolled_back"]) == ("too_large", True)
    assert python("db.rollback()", "db.execute('SELECT * FROM scans').fetchall()") == []


def test_a_failed_closure_is_in_doubt_if_it_has_written_elsewhere(launch: Launch) -> None:
    python = launch().run(
        *CONNECT,
        "audit = v.connect('audit', isolation_level=None); audit.execute('CREATE TABLE t (v)')",
        FILL,
    )
    for refused in ("db.execute('INSERT INTO t VALUES (randomblob(1500000))')", "v.put(*big)"):
        for first in ("v.put('key', '')", "audit.execute('INSERT INTO t VALUES (1)')", "None"):
            call = f"transact(db, lambda db: ({first}, {refused}))"
            failure = python.failure("big = 'big', bytes(1 << 20)", call)
            assert (failure["code"], failure["in_doubt"]) == ("too_large", first != "None"), call


@pytest.mark.parametrize("call", ["execute", "executescript"])
def test_a_failed_write_with_returning_leaves_what_it_does_on_a_plain_file(
    launch: Launch, call: str
) -> None:
    schema = """PRAGMA foreign_keys = ON; CREATE TABLE parent (id PRIMARY KEY);
        CREATE TABLE u (v INT UNIQUE NOT NULL CHECK (v != 9), near ANY REFERENCES parent,
            far ANY REFERENCES parent DEFERRABLE INITIALLY DEFERRED) STRICT;
        CREATE TRIGGER g AFTER INSERT ON u WHEN new.v = 8 BEGIN SELECT RAISE(FAIL, 'no'); END;
        CREATE TABLE bare (v INT) STRICT; CREATE VIRTUAL TABLE r USING rtree (v, a, b)"""
    rows = [f"u (v) VALUES (1), ({bad}), (2)" for bad in ("1", "NULL", "8", "9", "'text'")]
    rows += [
        f"u (v, {key}) VALUES (1, 5){end}" for key in ("near", "far") for end in ("", ", (1, 5)")
    ]
    rows += ["bare VALUES (1), ('text')", "r VALUES (1, 1, 2), (2, 2, 1)"]
    python = launch().run(
        "v = Volume.open()",
        "sealed = v.connect('db', isolation_level=None)",
        "plain = sqlite3.connect('', isolation_level=None)",
        f"for db in sealed, plain: db.executescript({schema!r})",
        "def outcome(db, sql):",
        "    db.executescript('DELETE FROM u; DELETE FROM bare; DELETE FROM r')",
        f"    try: db.{call}(sql).fetchall()",
        "    except sqlite3.IntegrityError as error: message = str(error)",
        "    left = db.execute('SELECT v FROM u UNION SELECT v FROM bare UNION SELECT v FROM r')",
        "    return message, db.in_transaction, left.fetchall()",
    )
    for mode in ("FAIL", "ABORT", "ROLLBACK"):
        for values in rows:
            sql = f"INSERT OR {mode} INTO {values} RETURNING v"
            assert python(f"outcome(sealed, {sql!r})") == python(f"outcome(plain, {sql!r})"), sql


@pytest.mark.parametrize(
    "call", ["with db: fill()", "try: fill()\nfinally: db.rollback()", "sharing(charge)"]
)
def test_the_end_of_a_transaction_keeps_the_cause_of_a_blobs_error(
    launch: Launch, call: str
) -> None:
    python = launch().run(
        *CONNECT,
        "db.execute('CREATE TABLE b AS SELECT zeroblob(70000000) v')",
        "def fill():",
        "    db.execute('BEGIN')",
        "    with db.blobopen('b', 'v', 1) as blob: blob.write(b'x' * len(blob))",
        "def charge():",
        "    v.put('charged', '')",
        "    with db: fill()",
    )
    failure = python.failure(call)
    assert (failure.get("code"), failure.get("in_doubt")) == ("too_large", "sharing" in call)


def test_closing_a_blob_keeps_the_cause_of_its_error(launch: Launch) -> None:
    old = launch().run(
        *CONNECT,
        "db.execute('CREATE TABLE b AS SELECT zeroblob(1000000) v')",
        "db.executescript('BEGIN; INSERT INTO t VALUES (1)')",
        "blob = db.blobopen('b', 'v', 1)",
    )
    launch().run(*CONNECT)
    old.run("v.wait_ended()")
    assert old.failure("with blob: blob.read()")["error"] == "Fenced"


def test_an_exception_that_takes_no_attributes_comes_out(launch: Launch) -> None:
    python = launch().run(
        *CONNECT,
        "import dataclasses",
        "@dataclasses.dataclass(frozen=True)",
        "class Declined(Exception): pass",
        "def fail(*_): raise Declined",
    )
    many = "db.executemany('INSERT INTO t VALUES (?)', map(fail, [1]))"
    for call in ("sharing(fail)", "transact(db, fail)", "v.transact(fail)", many):
        assert python.failure(call)["error"] == "Declined", call


ON_OLD_SCHEMA = [
    "db.execute('SELECT * FROM later')",
    "db.execute('ALTER TABLE t ADD v')",
    "db.executemany('INSERT INTO t VALUES (?, ?)', [(1, 2)])",
    "db.executescript('CREATE TABLE t (v)')",
    "db.blobopen('t', 'later', 1, readonly=True)",
]


@pytest.mark.parametrize(
    "start", ["None", "db.executescript('BEGIN; SELECT * FROM t')", "rows = db.execute(query)"]
)
@pytest.mark.parametrize("call", ON_OLD_SCHEMA)
def test_a_fenced_instance_tells_nothing_of_its_schema(
    launch: Launch, start: str, call: str
) -> None:
    old = launch().run(*CONNECT, "query = 'SELECT * FROM sqlite_schema'")
    assert old.failure(call)["error"] == "OperationalError"
    old.run(start)
    launch().run(*CONNECT, "db.executescript('DROP TABLE t; CREATE TABLE later (v)')")
    assert old.failure(call)["error"] == "Fenced"


def test_an_error_that_cannot_be_confirmed_tells_of_the_calls_earlier_commits(
    mesh: Mesh, launch: Launch
) -> None:
    python = launch(timeout=3).run(*CONNECT, PAUSE, "db.create_function('pause', 0, pause)")
    script = "INSERT INTO t VALUES (1); SELECT pause(); ALTER TABLE t ADD v"
    assert fail_after_pause(mesh, python, f"db.executescript({script!r})") == (True, False)


def test_an_error_that_cannot_be_confirmed_leaves_none_of_its_rows(
    mesh: Mesh, launch: Launch
) -> None:
    python = launch(timeout=3).run(*CONNECT, PAUSE, "db.create_function('pause', 0, pause)")
    python.run("db.execute('BEGIN')", "db.execute('CREATE TABLE items (v)')")
    write = "INSERT INTO items VALUES (1), (pause()), (json('['))"
    assert fail_after_pause(mesh, python, f"db.execute({write!r})") == (False, True)
    assert python.failure("db.commit()")["rolled_back"]


def test_nor_does_it_if_savepoints_are_denied(mesh: Mesh, launch: Launch) -> None:
    python = launch(timeout=3).run(*CONNECT, PAUSE, "db.create_function('pause', 0, pause)")
    python.run("db.execute('BEGIN')", "db.execute('CREATE TABLE items (v)')", DENY_SAVEPOINTS)
    write = "INSERT INTO items VALUES (1), (pause()), (json('['))"
    assert fail_after_pause(mesh, python, f"db.execute({write!r})") == (False, True)
    assert python.failure("db.commit()")["rolled_back"]


class NoCause(Exception):
    """The known issue, as opposed to any other failure of the test."""


@pytest.mark.parametrize(
    ("opening", "use"),
    [
        ("db.execute('SELECT image FROM scans WHERE rowid < 5')", "it.fetchall()"),
        (
            "db.execute('CREATE TABLE more (v)').execute('SELECT * FROM scans WHERE rowid < 5')",
            "it.fetchall()",
        ),
        pytest.param(
            "db.blobopen('scans', 'image', 1, readonly=True)",
            "it.read()",
            marks=pytest.mark.xfail(strict=True, raises=NoCause, reason="it calls nothing of ours"),
        ),
    ],
    ids=["query", "new_schema", "known_issue_blob"],
)
def test_what_is_open_during_a_silent_rollback_fails_with_its_cause(
    launch: Launch, opening: str, use: str
) -> None:
    python = launch().run(
        *CONNECT,
        "for key in range(255): v.put(bytes([key]), bytes(1 << 20))",
        "db.execute('CREATE TABLE scans (image)')",
        "db.executemany('INSERT INTO scans VALUES (?)', [['old']] * 4)",
        "db.execute('BEGIN'); db.execute('UPDATE scans SET image = ?', ['new'])",
        f"it = {opening}",
        "for _ in range(7): db.execute('INSERT INTO scans VALUES (randomblob(300000))')",
    )
    failure = python.failure(use)
    if failure["code"] is None:
        raise NoCause
    assert (failure["code"], failure["rolled_back"]) == ("too_large", True)


@pytest.mark.parametrize("begin", ["BEGIN", "SAVEPOINT s"])
@pytest.mark.parametrize(
    ("opening", "use"),
    [
        ("db.execute('SELECT image FROM scans')", "it.fetchall()"),
        ("db.blobopen('scans', 'image', 1, readonly=True)", "with it: it.read()"),
    ],
    ids=["query", "blob"],
)
def test_what_was_open_during_a_refused_write_ends_no_later_transaction_unseen(
    launch: Launch, begin: str, opening: str, use: str
) -> None:
    python = launch().run(
        *CONNECT,
        "db.execute('CREATE TABLE scans (image)')",
        "db.executemany('INSERT INTO scans VALUES (?)', [[b'x' * 9000]] * 4)",
        "for key in range(255): v.put(bytes([key]), bytes(1 << 20))",
        f"it = {opening}",
    )
    refused = python.failure("db.execute('INSERT INTO scans VALUES (randomblob(1500000))')")
    assert refused["code"] == "too_large"
    python.run(f"db.execute({begin!r})").failure(use)
    assert python.failure("db.execute('INSERT INTO t VALUES (1)')")["rolled_back"]
    python.run("db.rollback()", "with db: db.execute('BEGIN').execute('INSERT INTO t VALUES (2)')")
    assert python(STORED) == [2]


@pytest.mark.xfail(strict=True, raises=NoCause, reason="SQLite repeats its failed commit's error")
def test_known_issue_a_query_outlives_an_outage_of_a_write_that_changes_nothing(
    mesh: Mesh, launch: Launch
) -> None:
    launch().run(
        *CONNECT,
        "db.execute('INSERT INTO t VALUES (1)'); db.execute('CREATE TABLE scans (image)')",
        "db.executemany('INSERT INTO scans VALUES (?)', [[bytes(3000)]] * 9)",
    ).guest.finish()
    python = launch(timeout=5).run(*CONNECT, PAUSE, "db.create_function('pause', 0, pause)")
    python.run("rows = db.execute('SELECT image FROM scans')")
    write = "db.execute('UPDATE t SET v = 2 WHERE pause()')"
    assert fail_after_pause(mesh, python, write) == (False, False)
    outcome = python(
        "try: outcome = len(rows.fetchall())",
        "except sqlite3.OperationalError as error: outcome = cause(error) and 'refused'",
        "outcome",
    )
    if outcome is None:
        raise NoCause
    assert outcome in (9, "refused")


class OldSchema(Exception):
    """The known issue, as opposed to any other failure of the test."""


@pytest.mark.xfail(strict=True, raises=OldSchema, reason="SQLite prepares with no call to the VFS")
def test_known_issue_nor_does_it_through_a_plain_connection(launch: Launch) -> None:
    old = launch().run(*CONNECT, "db = sqlite3.Connection(v.uri('db'), uri=True)")
    old.run("db.execute('BEGIN')", "db.execute('SELECT * FROM t').fetchall()")
    launch().run(*CONNECT, "db.execute('CREATE TABLE later (v)')")
    failure = old.failure("db.execute('SELECT * FROM later')")
    if failure["message"] == "no such table: later":
        raise OldSchema
    assert failure["error"] == "Fenced"
