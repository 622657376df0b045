"""Nothing comes out of a connection before the mesh has confirmed it."""

import pytest
from evaluated import Launch, Python
from harness import Mesh
from test_failures import CONNECT, FILL, IN_MEMORY, PAUSE, STORED, fail_after_pause, flags

INSERT = "db.execute('INSERT INTO t VALUES (1)')"
DEFERRED_KEY = """PRAGMA foreign_keys = ON; CREATE TABLE parent (id PRIMARY KEY);
    CREATE TABLE child (id REFERENCES parent DEFERRABLE INITIALLY DEFERRED)"""


def fenced(launch: Launch, *before: str) -> Python:
    old = launch().run(*CONNECT, "db.execute('INSERT INTO t VALUES (7)')", *before)
    launch().run("Volume.open()")
    return old


@pytest.mark.parametrize(
    "call",
    [
        "db.execute('SAVEPOINT a')",
        "db.execute('RELEASE outer')",
        "db.execute('ROLLBACK TO outer')",
        "db.execute('RELEASE absent')",
        "db.commit()",
    ],
)
@pytest.mark.parametrize("value", [7, 8], ids=["clash", "fresh"])
def test_no_call_tells_a_fenced_instance_whether_a_staged_write_worked(
    launch: Launch, call: str, value: int
) -> None:
    old = fenced(launch, "db.execute('BEGIN')", "db.execute('SAVEPOINT outer')")
    stage = f"db.stage('INSERT INTO t VALUES (?)', [{value}])"
    shown = "db.in_transaction, db.total_changes"
    before = old(shown)
    assert old(f"{stage}, {shown}") == (None, *before)
    assert old.failure(call)["error"] == "Fenced"


def test_a_staged_error_comes_out_of_the_next_call_and_fails_the_transaction(
    launch: Launch,
) -> None:
    python = launch().run(*CONNECT, "stage = lambda n: db.stage('INSERT INTO t VALUES (?)', [n])")
    assert python.failure("stage(1)")["error"] == "ProgrammingError"
    python.run("db.isolation_level = ''", "for n in (1, 1, 2): stage(n)")
    assert python.failure("db.commit()")["error"] == "IntegrityError"
    assert python(f"db.in_transaction, {STORED}") == (False, [])
    assert python("with db: stage(3); stage(4)", STORED) == [3, 4]


@pytest.mark.parametrize(
    "call",
    [
        "db.execute('INSERT INTO t VALUES (7)')",
        "db.execute('INSERT OR ROLLBACK INTO t VALUES (7)')",
        "db.execute('SELECT json(v || v || char(91)) FROM t')",
        "db.execute('SELECT * FROM absent WHERE v = :v', Spy())",
        "db.execute('SELECT spy(v) FROM t')",
        "db.execute('SELECT * FROM t UNION SELECT 8 ORDER BY CAST(v AS TEXT) COLLATE spy')",
        "db.executemany('INSERT INTO t VALUES (?)', [[8], [7]])",
        "db.execute('INSERT INTO t SELECT randomblob(300000000) FROM t')",
        "db.read_blob('t', 'v', 9)",
        "db.serialize()",
        "transact(db, lambda tx: 1 / (tx.execute('SELECT v FROM t').fetchone()[0] - 7))",
    ],
)
@pytest.mark.parametrize("begin", ["pass", "db.executescript('BEGIN; SELECT * FROM t')"])
def test_an_error_behind_a_failed_gate_is_dropped_and_not_chained(
    launch: Launch, begin: str, call: str
) -> None:
    if "transact" in call:
        begin = "pass"
    old = fenced(
        launch,
        "spied, Spy = [], lambda: {'v': 1}",
        "db.create_function('spy', 1, spied.append)",
        "db.create_collation('spy', lambda *pair: spied.append(pair) or 0)",
        "import traceback",
        begin,
        "before = db.total_changes",
    )
    old.run(f"try: {call}", "except Exception as error: caught = error")
    assert old("(cause(caught) or caught).code, caught.__context__, spied") == ("fenced", None, [])
    assert old("len(traceback.extract_tb(caught.__traceback__)), caught.__cause__") <= (2, None)
    assert old("db.total_changes == before")


@pytest.mark.parametrize(
    ("call", "expected"),
    [
        ("db.execute('SELECT * FROM t')", (False, False)),
        ("db.execute('DELETE FROM t WHERE v = 7')", (True, False)),
        ("db.execute('DELETE FROM t WHERE v = 8')", (True, False)),
        ("db.execute('INSERT INTO t VALUES (7)')", (True, False)),
        ("db.execute('INSERT INTO absent VALUES (7)')", (True, False)),
        ("db.executescript('SELECT 1')", (True, False)),
        ("transact(db, id)", (True, False)),
        ("transact(db, lambda tx: tx.execute('INSERT INTO t VALUES (7)'))", (True, False)),
        ("db.execute('BEGIN'); db.execute('SELECT * FROM t')", (False, True)),
        ("db.execute('BEGIN'); db.execute('INSERT OR ROLLBACK INTO t VALUES (7)')", (False, True)),
        ("db.execute('BEGIN'); db.stage('INSERT INTO t VALUES (7)'); db.commit()", (True, False)),
        ("db.execute('BEGIN'); db.stage('INSERT INTO t VALUES (8)'); db.commit()", (True, False)),
    ],
)
def test_the_flags_of_a_failed_gate_follow_from_the_call_and_not_from_the_data(
    mesh: Mesh, launch: Launch, call: str, expected: tuple[bool, bool]
) -> None:
    python = launch(timeout=3).run(*CONNECT, "db.execute('INSERT INTO t VALUES (7)')")
    with mesh.frozen():
        failure = python.failure(call)
    mesh.wait_until_healthy()
    assert (failure["code"], flags(failure)) == ("unavailable", expected)


@pytest.mark.parametrize(
    "undo",
    [
        "db.execute('INSERT OR ROLLBACK INTO t VALUES (1)')",
        "db.execute('INSERT INTO t VALUES (9)')",
        "db.execute('INSERT INTO t SELECT stop() FROM (VALUES (1), (2), (3)), t AS a, t AS b')",
    ],
    ids=["or_rollback", "raise", "interrupt"],
)
def test_a_rollback_that_sqlite_makes_itself_fails_the_transaction(
    launch: Launch, undo: str
) -> None:
    trigger = (
        "CREATE TRIGGER g AFTER INSERT ON t WHEN new.v = 9 BEGIN SELECT RAISE(ROLLBACK, 'no');"
    )
    python = launch().run(*CONNECT, f'db.execute("{trigger} END")')
    python.run("db.create_function('stop', 0, db.interrupt)", "db.execute('BEGIN')", INSERT)
    python.failure(undo)
    assert python.failure("db.execute('INSERT INTO t VALUES (2)')")["rolled_back"]
    assert python("db.in_transaction")
    assert python.failure("db.commit()")["rolled_back"]
    assert python(f"db.in_transaction, {STORED}") == (False, [])
    python.run(
        "def careless(db):",
        f"    {INSERT}",
        f"    try: {undo}",
        "    except sqlite3.Error: pass",
    )
    python.failure("transact(db, careless)")
    assert python(f"db.in_transaction, {STORED}") == (False, [])


@pytest.mark.parametrize(
    "call", ["with db: db.execute('BEGIN'); orphan(db)", "transact(db, orphan)"]
)
def test_a_block_or_closure_ends_though_its_commit_breaks_a_deferred_constraint(
    launch: Launch, call: str
) -> None:
    python = launch().run(*CONNECT, f"db.executescript({DEFERRED_KEY!r})")
    python.run("def orphan(db): db.execute('INSERT INTO child VALUES (1)')")
    assert python.failure(call)["error"] == "IntegrityError"
    assert python(INSERT, f"db.in_transaction, {STORED}") == (False, [1])


@pytest.mark.parametrize(
    "body",
    ["elsewhere(v.put, 'paid', '1'); pause()", "elsewhere(v.put, 'paid', '1'); pause(); v.get('')"],
    ids=["at_its_end", "in_its_body"],
)
def test_a_closure_is_in_doubt_if_another_thread_has_written_for_it(
    mesh: Mesh, launch: Launch, body: str
) -> None:
    python = launch(timeout=3).run(
        *CONNECT,
        PAUSE,
        "from concurrent.futures import ThreadPoolExecutor",
        "elsewhere = lambda *call: ThreadPoolExecutor().submit(*call).result()",
        f"def body(tx): tx.execute('SELECT * FROM t'); {body}",
    )
    assert fail_after_pause(mesh, python, "transact(db, body)") == (True, False)
    assert python("v.get('paid')") == b"1"


def test_a_tx_is_refused_once_its_closure_has_ended(launch: Launch) -> None:
    python = launch().run(*CONNECT, "tx, cursor = transact(db, lambda tx: (tx, tx.cursor()))")
    for call in ("tx.execute", "cursor.execute", "tx.executescript", "tx.stage"):
        stale = f"{call}('INSERT INTO t VALUES (1)')"
        for use in (stale, f"transact(db, lambda _: {stale})"):
            assert python.failure(use)["error"] == "ProgrammingError", use
    assert python(STORED) == []


def test_a_body_that_uses_its_connection_is_told_to_use_its_argument(launch: Launch) -> None:
    python = launch().run(*CONNECT)
    for use in (INSERT, "db.commit()", "db.rollback()", "db.close()", "transact(db, id)"):
        assert "argument" in python.failure(f"transact(db, lambda _: {use})")["message"], use
    assert python(INSERT, STORED) == [1]


def test_a_querys_unacked_rows_reach_no_other_connection(mesh: Mesh, launch: Launch) -> None:
    python = launch(timeout=3).run(
        *CONNECT, "other = v.connect('db')", "db.execute('BEGIN')", INSERT
    )
    with mesh.frozen():
        assert python.failure("db.commit()")["in_doubt"]
        assert python.failure("other.execute('SELECT * FROM t')")["code"] == "unavailable"
    mesh.wait_until_healthy()
    assert python("other.execute('SELECT * FROM t').fetchall()") == [(1,)]


@pytest.mark.parametrize("again", ["db.commit()", "with db: pass"])
def test_a_commit_that_is_repeated_after_one_in_doubt_does_not_succeed(
    mesh: Mesh, launch: Launch, again: str
) -> None:
    python = launch(timeout=3).run(*CONNECT, "db.execute('BEGIN')", INSERT)
    with mesh.frozen():
        assert python.failure("db.commit()")["in_doubt"]
        # Django sets this after every block, and would not survive its failure.
        python.run("db.isolation_level = None")
        assert python.failure(again)["in_doubt"]
    mesh.wait_until_healthy()
    assert python.failure(again)["in_doubt"]
    assert python("db.rollback()", again, STORED) == [1]


def test_a_full_volume_is_not_reported_to_a_fenced_instance(launch: Launch) -> None:
    big = "db.execute('INSERT INTO t SELECT randomblob(1500000) FROM t WHERE v = 7')"
    old = launch(IN_MEMORY).run(*CONNECT, "db.execute('INSERT INTO t VALUES (7)')", FILL)
    assert old.failure(big)["code"] == "too_large"
    launch().run("Volume.open()")
    assert old.failure(big)["code"] == "fenced"


@pytest.mark.parametrize(
    "sql",
    [
        "PRAGMA journal_mode = OFF",
        "PRAGMA locking_mode = EXCLUSIVE",
        "SELECT fts3_tokenizer('simple')",
        "SELECT load_extension('libm.so.6')",
        "ATTACH 'file' AS file",
        "VACUUM INTO 'file'",
    ],
)
def test_what_would_skip_the_volume_is_refused(launch: Launch, sql: str) -> None:
    python = launch().run(*CONNECT)
    python.failure(f"db.execute({sql!r})")
    python.failure(f"db.executescript({sql!r})")
    python.failure("db.execute('INSERT INTO t VALUES (2), (2)')")
    assert python(INSERT, STORED) == [1]
