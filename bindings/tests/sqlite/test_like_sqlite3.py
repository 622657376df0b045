"""The driver answers as `sqlite3` does, and says what to use for the names that it lacks."""

from pprint import pformat

import pytest
from evaluated import Launch, Python

SET_UP = """
import datetime, decimal, gc, threading, weakref
v = Volume.open()
sqlite3.register_adapter(decimal.Decimal, str)
sqlite3.register_converter('money', lambda text: ('money', text))
class Sum:
    total = 0
    def step(self, n): self.total += n
    def inverse(self, n): self.total -= n
    def value(self): return self.total
    finalize = value
class Defaults(dict):
    def __missing__(self, key): return key
class Point:
    def __conform__(self, _): return 'a point'
def tried(call, *arguments):
    try: call(*arguments)
    except Exception as error: return type(error).__name__
def outcome(db, program):
    db.executescript('CREATE TABLE t (k INTEGER PRIMARY KEY, v UNIQUE, price MONEY(9))')
    db.executescript("INSERT INTO t VALUES (1, 'a', 1.5), (2, NULL, x'000102'), (3, 7, '')")
    *statements, last = program.split('\\n')
    names = {**globals(), 'db': db, 'run': db.execute}
    try:
        exec('\\n'.join(statements), names)
        return repr(eval(last, names))
    except Exception as error:
        return type(error).__name__, getattr(error, 'sqlite_errorname', None)
"""
PROGRAMS = [
    "run('SELECT ?, ?, ?, ?, ?, ?', [None, -2**63, 0.1, 'é\\0', b'', True]).fetchall()",
    "run('SELECT ?, ?, ?', [decimal.Decimal('1.10'), Point(), memoryview(b'ab')]).fetchall()",
    "run('SELECT ?', [2**63])",
    "run('SELECT ?', [object()])",
    "run('SELECT ?', ['\\ud800'])",
    "run('SELECT ?, ?', [1])",
    "run('SELECT ?', 7)",
    "run('SELECT :a, @b, $a, \":c\" -- :d', {'a': 1, 'b': 2, 'unused': object()}).fetchall()",
    "run('SELECT :a, :b', Defaults(a=1)).fetchall()",
    "run('SELECT :a', {})",
    "run('SELECT ?', {'a': 1})",
    "run('SELECT 1; SELECT 2')",
    "run('SELECT 1\\0')",
    "run('SELECT 1; -- the end').fetchall(), run('').fetchall(), run('-- only').description",
    "run('SELECT * FROM absent')",
    "run('INSERT INTO t (v) VALUES (7)')",
    "run(\"INSERT INTO t (k) VALUES ('text')\")",
    "run('SELECT CAST(x''ff'' AS TEXT)').fetchall()",
    'run(\'SELECT price, v AS "v [money]", k + 0.5 AS "[money]" FROM t\').fetchall()',
    "run('SELECT k, v AS \"v [money]\" FROM t WHERE 0').description",
    "c = run('SELECT k FROM t')\nc.fetchone(), c.fetchmany(), c.fetchmany(5), c.fetchone(), [*c]",
    "c = run('UPDATE t SET price = 2')\nc.rowcount, c.lastrowid, c.description, db.in_transaction",
    "c = run('/* */ insert INTO t (v) VALUES (8)')\nc.rowcount, c.lastrowid, db.total_changes",
    "c = run('WITH n AS (SELECT 8) INSERT INTO t (v) SELECT * FROM n RETURNING v')\n"
    "c.fetchall(), db.in_transaction",
    "c = run('CREATE TABLE u (v)')\nc.rowcount, db.in_transaction",
    "c = db.executemany('INSERT INTO t (v) VALUES (?)', zip('xyz'))\nc.rowcount, c.lastrowid",
    "db.executemany('INSERT INTO t (v) VALUES (:v)', [{'v': 'x'}, {'v': 'y'}]).rowcount",
    "db.executemany('DELETE FROM t', []).rowcount",
    "db.executemany('SELECT ?', [[1]])",
    "tried(run, 'DELETE FROM absent'), db.in_transaction",
    "tried(run, 'DELETE FROM absent WHERE ?', [object()]), db.in_transaction",
    "tried(db.executemany, 'UPDATE t SET absent = ?', [[1]]), db.in_transaction",
    "tried(run, 'DELETE FROM t WHERE ?'), db.in_transaction",
    "tried(run, 'DELETE FROM t WHERE ?', [object()]), db.in_transaction",
    "c = run('VALUES (1), (CAST(? AS TEXT)), (3)', [b'\\xff'])\n"
    "tried(c.fetchall), tried(c.fetchone), setattr(db, 'text_factory', bytes), c.fetchall()",
    "db.row_factory = lambda _, row: 1 / (row[0] - 2); c = run('SELECT k FROM t ORDER BY k')\n"
    "tried(c.fetchall), c.fetchall()",
    "run('DELETE FROM t'); db.rollback()\nrun('SELECT count(*) FROM t').fetchall()",
    "run('DELETE FROM t'); db.executescript('SELECT 1')\ndb.in_transaction",
    "run('DELETE FROM t'); db.isolation_level = None; db.rollback()\n[*run('SELECT k FROM t')]",
    "db.isolation_level = 'immediate'\ndb.isolation_level",
    "db.isolation_level = 'sometimes'\n0",
    "db.text_factory = bytes\nrun('SELECT v FROM t').fetchall()",
    "db.text_factory = lambda text: text.upper()\nrun('SELECT v FROM t').fetchall()",
    "db.row_factory = lambda c, row: (c.description[0][0], row)\n[*run('SELECT k FROM t')]",
    "db.row_factory = sqlite3.Row; row = run('SELECT k, v FROM t').fetchone()\n"
    "row['V'], row[-1], row[:1], dict(row), len(row), row == row",
    "db.create_function('f', -1, lambda *a: repr(a))\nrun('SELECT f(k, v) FROM t').fetchall()",
    "db.create_function('f', 0, lambda: 1 / 0)\nrun('SELECT f()')",
    "db.create_function('f', 0, object)\nrun('SELECT f()')",
    "db.create_function('f', 1, abs)\nrun('CREATE INDEX i ON t (f(k))')",
    "db.create_function('f', 1, abs, deterministic=True)\n[*run('CREATE INDEX i ON t (f(k))')]",
    "db.create_aggregate('s', 1, Sum)\n[*run('SELECT s(k) FROM t GROUP BY k % 2')]",
    "db.create_aggregate('s', 1, Sum)\n[*run('SELECT s(k) FROM t WHERE 0')]",
    "db.create_window_function('s', 1, Sum)\n[*run('SELECT s(k) OVER (ROWS 1 PRECEDING) FROM t')]",
    "db.create_collation('c', lambda a, b: len(a) - len(b))\n"
    "[*run(\"SELECT * FROM (VALUES ('aa'), ('b')) ORDER BY 1 COLLATE c\")]",
    "db.create_collation('c', max); db.create_collation('c', None)\n"
    "run('SELECT v FROM t ORDER BY v COLLATE c')",
    "run('BEGIN'); b = db.blobopen('t', 'price', 2); b.write(b'x'); b[2] = 9\n"
    "b.read(), b[::2], b[-1], len(b)",
    "run('BEGIN')\ndb.blobopen('t', 'price', 2).write(b'long')",
    "db.backup(copy := sqlite3.connect(':memory:'))\n[*copy.execute('SELECT * FROM t')]",
    "[*db.iterdump()]",
    "db.setlimit(sqlite3.SQLITE_LIMIT_LENGTH, 99)\nrun('SELECT zeroblob(200) || 1')",
    "db.close(); db.close()\nrun('SELECT 1')",
    "c = run('SELECT 1'); c.close()\nc.fetchone()",
    "from concurrent.futures import ThreadPoolExecutor as Pool\nPool().submit(db.cursor).result()",
]


@pytest.fixture
def python(launch: Launch) -> Python:
    return launch().run(SET_UP)


def test_each_program_ends_as_it_does_with_sqlite3(python: Python) -> None:
    differences = {}
    for number, program in enumerate(PROGRAMS):
        sealed, plain = (
            python(f"outcome({connect}, detect_types=3), {program!r})")
            for connect in (f"v.connect('db{number}'", "sqlite3.connect(':memory:'")
        )
        if sealed != plain:
            differences[program] = sealed, plain
    assert not differences, pformat(differences)


def test_a_database_goes_from_an_image_or_a_backup_to_the_next_launch(
    python: Python, launch: Launch
) -> None:
    python.run(
        "(plain := sqlite3.connect(':memory:')).execute('CREATE TABLE t AS SELECT 7')",
        "(db := v.connect('db')).restore(plain.serialize())",
        "db.backup(v.connect('copy'))",
    )
    assert launch()("Volume.open().connect('copy').execute('SELECT * FROM t').fetchall()") == [(7,)]


@pytest.mark.parametrize("level", ["DEFERRED", "IMMEDIATE", "EXCLUSIVE"])
def test_a_busy_write_leaves_open_only_a_deferred_transaction(python: Python, level: str) -> None:
    python.run(
        "(other := v.connect('db')).executescript('CREATE TABLE t (v); BEGIN IMMEDIATE')",
        f"db = v.connect('db', timeout=0, isolation_level={level!r})",
    )
    assert python.failure("db.execute('DELETE FROM t')")["message"] == "database is locked"
    assert python("db.in_transaction") == (level == "DEFERRED")


def test_a_stage_that_is_refused_begins_no_transaction(python: Python) -> None:
    refused = "tried((db := v.connect('db')).stage, 'CREATE TABLE t (v)'), db.in_transaction"
    assert python(refused) == ("ProgrammingError", False)


def test_executemany_takes_the_rows_of_its_own_cursor(python: Python) -> None:
    python.run(
        "c = v.connect('db').execute('CREATE TABLE t (v)').execute('VALUES (1), (2)')",
        "c.executemany('INSERT INTO t VALUES (?)', ([n * 10] for (n,) in c))",
    )
    assert python("c.execute('SELECT v FROM t').fetchall()") == [(10,), (20,)]


def test_a_converter_gets_the_text_that_its_database_makes_of_a_real(python: Python) -> None:
    python.run(
        "(plain := sqlite3.connect(':memory:')).execute('CREATE TABLE t (v)')",
        "image = bytearray(plain.serialize()); image[96:100] = (3_040_001).to_bytes(4)",
        "old, new = (v.connect(name, detect_types=3) for name in 'ab'); old.restore(image)",
    )
    both = 'SELECT ?1 AS "[money]", CAST(?1 AS TEXT) AS "[money]"'
    for db in "old", "new":
        for real in "0.1 + 0.2", "1e20", "-1e-7", "1e999", "3.0":
            converted, cast = python(f"{db}.execute({both!r}, [{real}]).fetchone()")
            assert converted == cast


def test_a_restore_gets_its_turn_beside_writers(python: Python) -> None:
    python.run(
        "db = v.connect('db', timeout=60); db.execute('CREATE TABLE t AS SELECT 0 AS n')",
        "image, stop, started = db.serialize(), threading.Event(), threading.Barrier(5)",
        "def write():",
        "    own = v.connect('db', timeout=60); started.wait()",
        "    while not stop.is_set():",
        "        with own: own.execute('UPDATE t SET n = n + 1')",
        "for _ in range(4): threading.Thread(target=write, daemon=True).start()",
    )
    python.run("started.wait()", "for _ in range(10): db.restore(image)", "stop.set()")


def test_the_parts_of_a_blob_are_from_one_state(python: Python) -> None:
    python.run(
        "db = v.connect('db', isolation_level=None)",
        "db.execute(\"CREATE TABLE t AS SELECT 'old' v\")",
        "blob = db.blobopen('t', 'v', 1, readonly=True); start = blob.read(1)",
        "v.connect('db').executescript(\"UPDATE t SET v = 'new'\")",
    )
    assert python("start + blob.read()") == b"old"
    assert "needs a transaction" in python.failure("db.blobopen('t', 'v', 1)")["message"]


def test_a_connection_that_its_own_function_keeps_is_collected_and_frees_the_lock(
    python: Python,
) -> None:
    python.run(
        "db = v.connect('db'); db.create_function('f', 0, lambda db=db: 1)",
        "db.row_factory = lambda *_, db=db: 1",
        "db.execute('BEGIN IMMEDIATE'); del db; gc.collect()",
        "v.connect('db', timeout=0).execute('BEGIN IMMEDIATE')",
    )


def test_another_thread_stops_a_statement(python: Python) -> None:
    endless = "WITH RECURSIVE n (i) AS (SELECT go() UNION ALL SELECT i FROM n) SELECT sum(i) FROM n"
    python.run(
        "db = v.connect('db')",
        "db.create_function('go', 0, lambda: threading.Timer(0.1, db.interrupt).start())",
    )
    for call in (f"db.execute({endless!r})", f"transact(db, lambda tx: tx.execute({endless!r}))"):
        assert python.failure(call)["message"] == "interrupted"
    assert python("db.execute('SELECT 1').fetchall()") == [(1,)]


@pytest.mark.parametrize(
    ("use", "advice"),
    [
        ("from tallyguard import withhold", "tallyguard.transact"),
        ("v.uri('db')", "tallyguard.django"),
        ("v.connect('db', factory=sqlite3.Connection)", "row_factory"),
        ("v.connect('db').set_trace_callback(print)", "cursor class"),
        ("v.connect('db').set_progress_handler(None, 0)", "interrupt"),
        ("v.connect('db').set_authorizer(None)", "query_only"),
        ("v.connect('db').deserialize(b'')", "restore"),
    ],
)
def test_a_removed_name_says_what_to_use(python: Python, use: str, advice: str) -> None:
    assert advice in python.failure(use)["message"]
