"""A closure that lets other greenlets run takes nothing of theirs, and passes nothing on."""

import pytest
from evaluated import Launch, Python
from harness import Mesh
from test_failures import IN_MEMORY, PAUSE, fail_after_pause, flags

PAY = "db.execute('INSERT INTO t VALUES (0)')"
READ = "db.execute('SELECT * FROM t').fetchall()"
ROWS = "[n for (n,) in v.connect({!r}).execute('SELECT v FROM t')]"
IMPORT = "from greenlet import getcurrent, greenlet, settrace"


@pytest.fixture
def python(before_import: Python) -> Python:
    """`a` and `b` each run a closure that waits in the middle, on `first` and on `second`."""
    return before_import.run(
        IMPORT,
        "def start(db): return greenlet(lambda n: transact(db, lambda tx: body(tx, n)))",
        "a, b = start(first), start(second)",
    )


@pytest.fixture
def before_import(launch: Launch, greenlets: str) -> Python:
    names = "('db', 'first', 'second')"
    making = f"for name in {names}: v.connect(name).execute('CREATE TABLE t (v)')"
    launch().run("v = Volume.open()", making).guest.finish()
    return launch(IN_MEMORY, timeout=5).run(
        greenlets,
        PAUSE,
        "v = Volume.open()",
        f"db, first, second = (v.connect(name, isolation_level=None) for name in {names})",
        "def body(tx, n):",
        "    tx.execute('INSERT INTO t VALUES (?)', [n])",
        "    getcurrent().parent.switch()",
        "    tx.execute('INSERT INTO t VALUES (?)', [n])",
        "    return n",
    )


def test_a_commit_waits_for_the_mesh_beside_a_waiting_body(mesh: Mesh, python: Python) -> None:
    python.run("a.switch(1)")
    with mesh.frozen():
        assert python.failure(PAY)["code"] == "unavailable"


def test_a_waiting_bodys_connection_takes_no_other_greenlets_statement(python: Python) -> None:
    python.run("a.switch(1)")
    for sql in ("SELECT * FROM t", "INSERT INTO t VALUES (0)", "COMMIT", "ROLLBACK"):
        assert python.failure(f"first.execute({sql!r})")["error"] == "ProgrammingError"
    assert python(f"a.switch(), {ROWS.format('first')}") == (1, [1, 1])


def test_a_commit_waits_for_the_mesh_after_bodies_overlapped(mesh: Mesh, python: Python) -> None:
    rows = f"{ROWS.format('first')} + {ROWS.format('second')}"
    ends = python("a.switch(1); b.switch(2)", f"a.switch(), b.switch(), {rows}")
    assert ends == (1, 2, [1, 1, 2, 2])
    with mesh.frozen():
        assert python.failure(PAY)["code"] == "unavailable"


def test_functions_that_overlap_each_give_their_own_result(python: Python) -> None:
    python.run(
        "def later(n): getcurrent().parent.switch(); return n",
        "for it in first, second: it.create_function('later', 1, later)",
        "def ask(db, n): return db.execute('SELECT later(?)', [n]).fetchone()",
    )
    for _ in range(3):
        python.run("a, b = greenlet(ask), greenlet(ask); a.switch(first, 1); b.switch(second, 2)")
        assert python(f"a.switch(), b.switch(), {READ}") == ((1,), (2,), [])


def test_a_function_and_a_body_may_end_in_the_order_in_which_they_began(python: Python) -> None:
    python.run(
        "db.create_function('later', 0, lambda: getcurrent().parent.switch())",
        "query = greenlet(lambda: db.execute('SELECT later()').fetchone())",
        "query.switch(); a.switch(1)",
    )
    assert python(f"query.switch(7), a.switch(), {READ}") == ((7,), 1, [])


def test_a_body_that_has_waited_is_in_doubt_in_an_outage(mesh: Mesh, python: Python) -> None:
    python.run("a.switch(1)")
    with mesh.frozen():
        assert python.failure("a.switch()")["in_doubt"]


def test_a_body_whose_greenlet_is_dropped_is_rolled_back(python: Python) -> None:
    assert python("a.switch(1); del a", f"first.in_transaction, {ROWS.format('first')}") == (
        False,
        [],
    )


def test_a_closure_waits_for_nothing_with_greenlet_loaded(mesh: Mesh, python: Python) -> None:
    python.run(f"def pay(db): pause(); {PAY}; said.append({READ})", "said = []")
    assert fail_after_pause(mesh, python, "transact(db, pay)") == (True, False)
    assert python("said") == [[(0,)]]


OWN_LOADER = "from importlib.machinery import PathFinder; sys.meta_path.insert(0, PathFinder)"


@pytest.mark.parametrize("earlier", ["pass", IMPORT, OWN_LOADER], ids=["late", "early", "loader"])
def test_a_body_that_imports_greenlet_or_sets_a_tracer_withholds_no_others_commit(
    mesh: Mesh, before_import: Python, earlier: str
) -> None:
    python = before_import.run(
        earlier,
        "def pay():",
        f"    try: {PAY}",
        "    except sqlite3.Error: outcomes.append('refused')",
        "    else: outcomes.append('paid')",
        "def body(_):",
        f"    {IMPORT}",
        "    settrace(None); greenlet(pay).switch()",
        "outcomes = []",
    )
    with mesh.frozen():
        assert python.failure("transact(first, body)")["code"] == "unavailable"
    assert python("outcomes") == ["refused"]


def test_a_failed_closure_spares_another_greenlets_transaction(python: Python) -> None:
    python.run(
        "db.execute('BEGIN')",
        f"other = greenlet(lambda: {PAY})",
        "def fail(tx):",
        "    other.switch(); tx.execute('INSERT INTO t VALUES (1)'); v.put(b'k' * 100_000, b'')",
    )
    assert flags(python.failure("transact(first, fail)")) == (True, False)
    assert python("db.commit()", f"{ROWS.format('db')}, {ROWS.format('first')}") == ([0], [])


@pytest.mark.parametrize("ending", ["db.commit()", "db.close()", "db.rollback()"])
def test_a_failed_transaction_saves_nothing_however_it_is_ended(
    mesh: Mesh, python: Python, ending: str
) -> None:
    python.run("db.execute('BEGIN'); db.execute('INSERT INTO t VALUES (1)')")
    with mesh.frozen():
        failure = python.failure(f"try: greenlet(lambda: {PAY}).switch()", f"finally: {ending}")
    mesh.wait_until_healthy()
    assert (flags(failure), python(ROWS.format("db"))) == ((False, True), [])


def test_an_outage_gives_a_bodys_own_statement_no_error_to_swallow(
    mesh: Mesh, python: Python
) -> None:
    """It once took a refused query for a missing table, and wound a count back."""
    python.run(
        "db.execute('INSERT INTO t VALUES (4)')",
        "def careless(tx):",
        "    pause()",
        "    try: (count,) = tx.execute('SELECT v FROM t').fetchone()",
        "    except sqlite3.OperationalError: count = 0",
        "    tx.execute('UPDATE t SET v = ?', [count + 1])",
    )
    assert fail_after_pause(mesh, python, "transact(db, careless)") == (True, False)
    assert python(ROWS.format("db")) == [5]


@pytest.mark.parametrize("write", [PAY, "None"])
def test_a_body_stores_nothing_after_it_has_swallowed_a_failure_of_the_volume(
    python: Python, write: str
) -> None:
    python.run(
        "def careless(db):",
        f"    {PAY}",
        "    try: db.execute('INSERT INTO t VALUES (randomblob(270000000))')",
        "    except sqlite3.OperationalError: pass",
        f"    try: {write}",
        "    except sqlite3.OperationalError: pass",
    )
    assert python.failure("transact(db, careless)")["code"] == "too_large"
    assert python(ROWS.format("db")) == []


def test_a_body_that_has_met_an_outage_holds_up_nobody(mesh: Mesh, python: Python) -> None:
    """The loop lets no other greenlet run, so the body is still waiting."""
    python.run(
        "def body(tx, n):",
        f"    try: n == 1 and {READ}",
        "    except sqlite3.OperationalError: pass",
        "    getcurrent().parent.switch()",
        "    return tx.execute('INSERT INTO t VALUES (?)', [n]).rowcount",
    )
    with mesh.frozen():
        python.run("a.switch(1)")
    mesh.wait_until_healthy()
    python.run(f"for _ in range(20): greenlet(transact).switch(db, lambda db: {PAY})")
    assert python(f"b.switch(2), b.switch(), {ROWS.format('db')}") == ((), 1, [0] * 20)


@pytest.mark.parametrize(
    "step",
    [
        READ,
        PAY,
        f"transact(db, lambda db: {PAY})",
        "v.put(b'used', b'1')",
        "v.delete_database('other')",
    ],
    ids=["query", "write", "closure", "put", "deletion"],
)
def test_a_body_that_repeats_a_step_outlives_an_outage(
    mesh: Mesh, python: Python, step: str
) -> None:
    python.run(
        "def patient(_):",
        "    pause()",
        f"    try: {READ}",
        "    except sqlite3.OperationalError as error: said.append(cause(error).code); pause()",
        f"    {step}; said.append('went on')",
        "said = []",
    )
    python.start("transact(first, patient)")
    assert python.guest.receive() == ""
    with mesh.frozen():
        python.guest.send("")
        assert python.guest.receive() == ""
    mesh.wait_until_healthy()
    assert "value" in python.guest.ask("")
    assert python("said") == ["unavailable", "went on"]
