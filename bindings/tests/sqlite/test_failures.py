"""What Python's connections say of a failure, and how they go on after it."""

from typing import Any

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
# A volume that never spills is full at an exact size.
IN_MEMORY = "--set=tallyguard.spills=false"
FILL = "for n in range(255): v.put(f'other/{n}', bytes(1 << 20))"


def flags(failure: dict[str, Any]) -> tuple[bool, bool]:
    return failure["in_doubt"], failure["rolled_back"]


def fail_after_pause(mesh: Mesh, python: Python, call: str) -> tuple[bool, bool]:
    """Freezes the mesh where `call` pauses. Gives its error's `in_doubt` and `rolled_back`."""
    python.start(call)
    assert python.guest.receive() == ""
    with mesh.frozen():
        python.guest.send("")
        failure = python.failure()
    mesh.wait_until_healthy()
    return flags(failure)


def test_many_statements_are_in_doubt_once_one_of_them_has_committed(
    mesh: Mesh, launch: Launch
) -> None:
    python = launch(timeout=3).run(*CONNECT, PAUSE, "db.create_function('pause', 0, pause)")
    rows = "([n] for n in (1, 2) if n == 1 or not pause())"
    many = f"db.executemany('INSERT INTO t VALUES (?)', {rows})"
    assert fail_after_pause(mesh, python, many) == (True, False)
    assert python(STORED) == [1, 2]
    script = (
        "db.executescript('INSERT INTO t VALUES (3); SELECT pause(); DELETE FROM t WHERE v < 3')"
    )
    assert fail_after_pause(mesh, python, script) == (True, False)
    assert python(STORED) == [3]


def test_a_script_that_fails_at_a_query_leaves_none_of_its_writes_pending(
    mesh: Mesh, launch: Launch
) -> None:
    python = launch(timeout=3).run(*CONNECT, PAUSE, "db.create_function('pause', 0, pause)")
    script = "BEGIN; INSERT INTO t VALUES (1); SELECT pause(); SELECT * FROM t"
    assert fail_after_pause(mesh, python, f"db.executescript({script!r})")[0]
    assert python.failure("db.commit()")["rolled_back"]
    assert python(STORED) == []


def test_a_refusal_outlasts_the_statements_whose_errors_fts5_drops(
    mesh: Mesh, launch: Launch
) -> None:
    schema = """INSERT INTO t VALUES ('secret'); CREATE VIRTUAL TABLE audit USING fts5 (line);
        CREATE TRIGGER noted AFTER UPDATE ON t BEGIN INSERT INTO audit VALUES ('used'); END"""
    python = launch(timeout=3).run(
        *CONNECT, f"db.executescript({schema!r})", "db.execute('BEGIN IMMEDIATE')"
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
    python = launch(timeout=3).run(*CONNECT, "db.autocommit = False")
    python.run("db.execute('INSERT INTO t VALUES (1)')")
    with mesh.frozen():
        assert python.failure(commit)["in_doubt"]
    mesh.wait_until_healthy()
    python.failure("with db:", "    for n in (2, 1): db.execute('INSERT INTO t VALUES (?)', [n])")
    assert python(STORED) == [1]


@pytest.mark.parametrize(
    ("autocommit", "first"), [(-1, "db.executescript('SELECT 1')"), (False, "db.execute('COMMIT')")]
)
def test_no_commit_succeeds_straight_after_a_failed_one(
    launch: Launch, autocommit: int, first: str
) -> None:
    old = launch().run(*CONNECT, f"db.isolation_level, db.autocommit = '', {autocommit}")
    old.run("db.execute('INSERT INTO t VALUES (1)')", "db.stage('INSERT INTO t VALUES (1)')")
    for commit in (first, "db.execute('COMMIT')", "db.commit()", "with db: pass"):
        assert old.failure(commit)["error"] == "IntegrityError", commit
    assert old("db.rollback()", "db.commit()", STORED) == []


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


def test_a_querys_function_cannot_write_on_its_connection(launch: Launch) -> None:
    python = launch().run(
        *CONNECT,
        "def spend():",
        "    try: target.execute('INSERT INTO t VALUES (1)')",
        "    except sqlite3.ProgrammingError: return 'refused'",
        "def ask(db): global target; target = db; return db.execute('SELECT spend()').fetchall()",
        "db.create_function('spend', 0, spend)",
    )
    assert python("ask(db), transact(db, ask)") == ([("refused",)],) * 2
    assert python("db.execute('BEGIN')", "ask(db)") == [("refused",)]
    assert python("db.commit()", STORED) == []


def test_a_read_settles_a_script_that_has_committed_and_then_failed_inside_begin(
    mesh: Mesh, launch: Launch
) -> None:
    python = launch(timeout=3).run(*CONNECT, PAUSE, "db.create_function('pause', 0, pause)")
    script = "INSERT INTO t VALUES (1); BEGIN; INSERT INTO t VALUES (2); SELECT pause(); "
    for ending in ("DELETE FROM t", "SELECT * FROM t"):
        call = f"db.executescript({script + ending!r})"
        assert fail_after_pause(mesh, python, call)[0]
        assert python.failure("db.execute('INSERT INTO t VALUES (3)')")["rolled_back"]
        assert python("db.rollback()", "db.execute('SELECT v FROM t').fetchall()") == [(1,)]
        python.run("db.execute('DELETE FROM t')")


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


def test_a_generators_own_error_leaves_none_of_the_rows_before_it(
    mesh: Mesh, launch: Launch
) -> None:
    python = launch(timeout=3).run(*CONNECT, PAUSE)
    python.run("def rows(n): yield [n]; pause(); v.get('key')")
    many = "db.executemany('INSERT INTO t VALUES (?)', rows({}))"
    assert fail_after_pause(mesh, python, many.format(1)) == (False, False)
    python.run("db.execute('BEGIN')", "db.execute('INSERT INTO t VALUES (3)')")
    assert fail_after_pause(mesh, python, many.format(2)) == (False, False)
    assert python("db.commit()", STORED) == [3]


def test_a_bodys_own_error_tells_of_its_earlier_commits(launch: Launch) -> None:
    python = launch(IN_MEMORY).run(
        *CONNECT,
        "def body(_):",
        "    db.execute('INSERT INTO t VALUES (1)')",
        "    db.execute('CREATE TABLE u AS SELECT randomblob(270000000) AS v')",
    )
    failure = python.failure("transact(v.connect('other'), body)")
    assert (failure["code"], failure["in_doubt"]) == ("too_large", True)
    assert python(STORED) == [1]


def with_blobs(launch: Launch) -> Python:
    """`elsewhere` runs a function on another thread, and `refuse` raises a volume's error."""
    return launch().run(
        *CONNECT,
        "db.execute('CREATE TABLE b AS SELECT zeroblob(1) v')",
        "from concurrent.futures import ThreadPoolExecutor",
        "elsewhere = lambda *call: ThreadPoolExecutor().submit(*call).result()",
        "refuse = lambda: v.put(b'k' * 100_000, b'')",
    )


def test_a_bodys_write_to_another_threads_blob_is_rolled_back(launch: Launch) -> None:
    python = with_blobs(launch).run(
        "def body(tx):",
        "    with elsewhere(tx.blobopen, 'b', 'v', 1) as blob: blob.write(b'x')",
        "    elsewhere(tx.execute, 'SELECT 1')",
        "    refuse()",
    )
    assert python.failure("transact(db, body)")["in_doubt"]
    assert python(f"db.in_transaction, {BLOB}") == (False, "00")


@pytest.mark.parametrize("commit", ["elsewhere(db.commit)", "None"])
def test_a_failed_closure_is_in_doubt_and_leaves_a_blob_of_another_connection_alone(
    launch: Launch, commit: str
) -> None:
    python = with_blobs(launch).run(
        "db.execute('BEGIN')",
        "blob = elsewhere(db.blobopen, 'b', 'v', 1)",
        f"body = lambda _: (blob.write(b'x'), blob.close(), {commit}, refuse())",
    )
    assert flags(python.failure("transact(v.connect('other'), body)")) == (True, False)
    assert python("db.commit()", BLOB) == "78"


def test_a_temporary_table_survives_changes_to_its_caches_size(launch: Launch) -> None:
    script = (
        "CREATE TEMP TABLE u (v); PRAGMA temp.cache_size = 9000; INSERT INTO u VALUES (1);"
        " PRAGMA temp.cache_size = 2; DELETE FROM u WHERE 0"
    )
    python = launch().run(*CONNECT, f"db.executescript({script!r})")
    assert python("db.execute('SELECT v FROM u').fetchall()") == [(1,)]


def test_a_script_that_fails_after_its_savepoint_says_so(mesh: Mesh, launch: Launch) -> None:
    python = launch(timeout=3).run(*CONNECT, PAUSE, "db.create_function('pause', 0, pause)")
    script = "db.executescript('SAVEPOINT a; SELECT pause(); SELECT v FROM t')"
    assert fail_after_pause(mesh, python, script)[0]
    assert python.failure("db.execute('INSERT INTO t VALUES (2)')")["rolled_back"]
    python.run("db.rollback()", "db.execute('INSERT INTO t VALUES (1)')")
    assert python(STORED) == [1]


def test_an_exception_that_is_its_own_cause_comes_out(launch: Launch) -> None:
    python = launch().run(
        *CONNECT, "def fail(*_):", "    error = ValueError()", "    raise error from error"
    )
    many = "db.executemany('INSERT INTO t VALUES (?)', map(fail, [1]))"
    for call in ("transact(db, fail)", many):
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


def test_a_write_that_is_refused_at_its_first_row_says_so(launch: Launch) -> None:
    python = launch(IN_MEMORY).run(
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
    python = launch(IN_MEMORY).run(
        *CONNECT,
        "audit = v.connect('audit', isolation_level=None); audit.execute('CREATE TABLE t (v)')",
        FILL,
    )
    for refused in ("db.execute('INSERT INTO t VALUES (randomblob(1500000))')", "v.put(*big)"):
        for first in ("v.put('key', '')", "audit.execute('INSERT INTO t VALUES (1)')", "None"):
            call = f"transact(db, lambda db: ({first}, {refused}))"
            failure = python.failure("big = 'big', bytes(1 << 20)", call)
            assert (failure["code"], failure["in_doubt"]) == ("too_large", True), call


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
    "call",
    [
        "with db: db.execute('BEGIN'); fill(db)",
        "try: db.execute('BEGIN'); fill(db); db.commit()\nfinally: db.rollback()",
        "transact(db, fill)",
    ],
)
def test_the_end_of_a_transaction_keeps_the_cause_of_a_blobs_error(
    launch: Launch, call: str
) -> None:
    python = launch(IN_MEMORY).run(
        *CONNECT,
        FILL.replace("255", "150"),
        "db.execute('CREATE TABLE b AS SELECT zeroblob(70000000) v')",
        "def fill(db):",
        "    with db.blobopen('b', 'v', 1) as blob: blob.write(b'x' * len(blob))",
    )
    failure = python.failure(call)
    assert (failure.get("code"), failure.get("in_doubt")) == ("too_large", "transact" in call)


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
    for call in ("transact(db, fail)", "v.transact(fail)", many):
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


def test_what_is_open_during_a_rollback_gives_confirmed_rows_or_the_cause(launch: Launch) -> None:
    python = launch(IN_MEMORY).run(
        *CONNECT,
        FILL,
        "db.execute('CREATE TABLE scans (image)')",
        "db.executemany('INSERT INTO scans VALUES (?)', [['old']] * 4)",
        "db.execute('BEGIN'); db.execute('UPDATE scans SET image = ?', ['new'])",
        "rows = db.execute('CREATE TABLE more (v)').execute('SELECT * FROM scans')",
        "blob, copy = (db.blobopen('scans', 'image', 1, readonly=it) for it in (False, True))",
    )
    load = "for _ in range(20): db.execute('INSERT INTO scans VALUES (randomblob(300000))')"
    for use in (load, "blob.read()"):
        failure = python.failure(use)
        assert (failure["code"], failure["rolled_back"]) == ("too_large", True)
    assert python("rows.fetchall(), copy.read()") == ([("new",)] * 4, b"new")


@pytest.mark.parametrize("begin", ["BEGIN", "SAVEPOINT s"])
@pytest.mark.parametrize(
    ("opening", "use"),
    [
        ("db.execute('SELECT image FROM scans')", "it.fetchall() == [(b'x' * 9000,)] * 4"),
        ("db.blobopen('scans', 'image', 1, readonly=True)", "it.read() == b'x' * 9000"),
    ],
    ids=["query", "blob"],
)
def test_what_was_open_during_a_refused_write_ends_no_later_transaction_unseen(
    launch: Launch, begin: str, opening: str, use: str
) -> None:
    python = launch(IN_MEMORY).run(
        *CONNECT,
        "db.execute('CREATE TABLE scans (image)')",
        "db.executemany('INSERT INTO scans VALUES (?)', [[b'x' * 9000]] * 4)",
        FILL,
        f"it = {opening}",
    )
    refused = python.failure("db.execute('INSERT INTO scans VALUES (randomblob(1500000))')")
    assert refused["code"] == "too_large"
    assert python(f"db.execute({begin!r})", use)
    assert python("db.execute('INSERT INTO t VALUES (1)')", "db.in_transaction")
    python.run("db.rollback()", "with db: db.execute('BEGIN').execute('INSERT INTO t VALUES (2)')")
    assert python(STORED) == [2]


def test_a_query_outlives_an_outage_of_a_write_that_changes_nothing(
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
    assert fail_after_pause(mesh, python, write) == (True, False)
    assert python("db.execute('UPDATE t SET v = 2').rowcount, len(rows.fetchall())") == (1, 9)


def test_begin_is_refused_where_commit_would_not_end_its_transaction(launch: Launch) -> None:
    python = launch().run(*CONNECT, "db.autocommit = True")
    assert python.failure("db.begin()")["error"] == "ProgrammingError"
    assert python("db.execute('INSERT INTO t VALUES (1)')", "db.commit()", STORED) == [1]


@pytest.mark.parametrize(("begin", "end"), [("BEGIN", "COMMIT"), ("SAVEPOINT a", "RELEASE a")])
@pytest.mark.parametrize(("query", "stored"), [("v", [1, 2]), ("abs(v)", [])])
def test_a_script_whose_transaction_meets_an_outage_is_saved_whole_or_not_at_all(
    mesh: Mesh, launch: Launch, begin: str, end: str, query: str, stored: list[int]
) -> None:
    python = launch(timeout=3).run(*CONNECT, "db.create_function('abs', 1, abs)")
    # Only a function of the program's waits for the mesh in the middle of a script.
    work = f"INSERT INTO t VALUES (1); SELECT {query} FROM t; INSERT INTO t VALUES (2)"
    with mesh.frozen():
        assert flags(python.failure(f"db.executescript('{begin}; {work}; {end}')")) == (True, False)
    mesh.wait_until_healthy()
    assert python(f"db.in_transaction, {STORED}") == (False, stored)
