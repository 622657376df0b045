"""A withheld body that lets other greenlets run withholds nothing of theirs."""

import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest
from evaluated import Launch, Python
from harness import BUILT, Mesh
from test_failures import PAUSE, fail_after_pause

PAY = "db.execute('INSERT INTO t VALUES (0)')"
COUNT = "v.connect('db').execute('SELECT count(*) FROM t WHERE v > 0').fetchone()[0]"
IMPORT = "from greenlet import getcurrent, greenlet, settrace"


@pytest.fixture
def python(before_import: Python) -> Python:
    return before_import.run(
        IMPORT, "a, b = (greenlet(lambda n: sharing(lambda: body(n))) for _ in range(2))"
    )


@pytest.fixture
def before_import(launch: Launch) -> Iterator[Python]:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder).chmod(0o755)
        shutil.copytree(BUILT / "greenlet/greenlet", Path(folder, "greenlet"))
        first = launch().run("Volume.open().connect('db').execute('CREATE TABLE t (v)')")
        first.guest.finish()
        yield launch(timeout=5).run(
            f"import sys; sys.path.insert(0, {folder!r})",
            "v = Volume.open()",
            "db, own = (v.connect('db', isolation_level=None) for _ in range(2))",
            "def body(n):",
            "    own.execute('INSERT INTO t VALUES (?)', [n])",
            "    getcurrent().parent.switch()",
            "    own.execute('INSERT INTO t VALUES (?)', [n])",
            "    return n",
        )


def test_a_commit_waits_for_the_mesh_beside_a_waiting_body(mesh: Mesh, python: Python) -> None:
    python.run("a.switch(1)")
    with mesh.frozen():
        assert python.failure(PAY)["code"] == "unavailable"


def test_a_commit_waits_for_the_mesh_after_bodies_overlapped(mesh: Mesh, python: Python) -> None:
    assert python("a.switch(1); b.switch(2)", f"a.switch(), b.switch(), {COUNT}") == (1, 2, 4)
    with mesh.frozen():
        assert python.failure(PAY)["code"] == "unavailable"


def test_a_body_that_has_waited_is_in_doubt_in_an_outage(mesh: Mesh, python: Python) -> None:
    python.run("a.switch(1)")
    with mesh.frozen():
        assert python.failure("a.switch()")["in_doubt"]


@pytest.mark.parametrize("earlier", ["pass", IMPORT])
def test_a_body_that_imports_greenlet_or_sets_a_tracer_withholds_no_others_commit(
    mesh: Mesh, before_import: Python, earlier: str
) -> None:
    python = before_import.run(
        earlier,
        "def pay():",
        f"    try: {PAY}",
        "    except sqlite3.Error: outcomes.append('refused')",
        "    else: outcomes.append('paid')",
        "def first():",
        f"    {IMPORT}",
        "    settrace(None); greenlet(pay).switch()",
        "outcomes = []",
    )
    with mesh.frozen():
        assert python.failure("sharing(first)")["code"] == "unavailable"
    assert python("outcomes") == ["refused"]


def test_a_failed_call_rolls_back_what_it_changed_after_a_switch(
    mesh: Mesh, python: Python
) -> None:
    python.run(
        PAUSE,
        "def pay():",
        "    db.execute('SELECT 1'); greenlet(int).switch()",
        "    db.execute('BEGIN'); db.execute('INSERT INTO t VALUES (1)'); pause()",
    )
    assert fail_after_pause(mesh, python, "sharing(pay)") == (False, True)
    assert python.failure("db.commit()")["rolled_back"]
    assert python(COUNT) == 0


@pytest.mark.parametrize(
    "ending",
    ["db.commit()", "db.close()", "db.rollback(); db.execute('BEGIN'); sharing(db.rollback)"],
    ids=["commit", "close", "two_rollbacks"],
)
def test_a_call_says_rolled_back_however_its_body_ends_the_failed_transaction(
    mesh: Mesh, python: Python, ending: str
) -> None:
    python.run(
        "db.execute('BEGIN'); db.execute('INSERT INTO t VALUES (1)')",
        "def credit():",
        "    try: db.execute('INSERT INTO t VALUES (2)')",
        f"    finally: {ending}",
    )
    with mesh.frozen():
        failure = python.failure("sharing(credit)")
    mesh.wait_until_healthy()
    assert (failure["in_doubt"], failure["rolled_back"]) == (False, True)
    assert python(COUNT) == 0


@pytest.mark.parametrize(
    ("call", "sql", "flags"),
    [
        ("sharing(careless)", "SELECT * FROM t", (False, False)),
        ("sharing(careless)", "INSERT INTO t VALUES (pause())", (True, False)),
        ("transact(db, careless)", "SELECT * FROM t", (False, True)),
    ],
    ids=["query", "commit", "closure"],
)
def test_a_body_cannot_swallow_an_outage(
    mesh: Mesh, python: Python, call: str, sql: str, flags: tuple[bool, bool]
) -> None:
    python.run(
        PAUSE,
        "db.create_function('pause', 0, pause)",
        "def careless(*_):",
        "    pass" if "pause" in sql else "    pause()",
        f"    try: db.execute({sql!r})",
        "    except sqlite3.OperationalError: pause()",
    )
    python.start(call)
    assert python.guest.receive() == ""
    with mesh.frozen():
        python.guest.send("")
        assert python.guest.receive() == ""
    mesh.wait_until_healthy()
    python.guest.send("")
    failure = python.failure()
    assert (failure["code"], failure["in_doubt"], failure["rolled_back"]) == ("unavailable", *flags)


@pytest.mark.parametrize(
    ("call", "write"),
    [
        ("transact(db, careless)", "db.execute('INSERT INTO t VALUES (1)')"),
        ("sharing(careless)", "db.execute('INSERT INTO t VALUES (1)')"),
        ("sharing(after_a_write)", "db.commit()"),
        ("sharing(careless)", "v.put(b'used', b'1')"),
        ("sharing(careless)", "v.delete(b'kept')"),
        ("sharing(careless)", "v.apply(Batch().put(b'used', b'1'))"),
        ("transact(db, careless)", "v.transact(lambda tx: tx.put(b'used', b'1'))"),
    ],
    ids=["closure", "withheld", "commit", "put", "delete", "batch", "transaction"],
)
def test_a_body_stores_nothing_after_it_has_swallowed_an_outage(
    mesh: Mesh, python: Python, call: str, write: str
) -> None:
    python.run(
        PAUSE,
        "v.put(b'kept', b'1')",
        "def careless(*_):",
        "    pause()",
        "    try: db.execute('SELECT * FROM t')",
        "    except sqlite3.OperationalError: pause()",
        f"    {write}",
        "def after_a_write():",
        "    db.execute('BEGIN'); db.execute('INSERT INTO t VALUES (1)'); careless()",
    )
    python.start(call)
    assert python.guest.receive() == ""
    with mesh.frozen():
        python.guest.send("")
        assert python.guest.receive() == ""
    mesh.wait_until_healthy()
    python.guest.send("")
    assert python.failure()["code"] == "unavailable"
    python.run("db.rollback()")
    assert python(COUNT) == 0
    assert python("v.get(b'used'), v.get(b'kept')") == (None, b"1")


def test_nor_does_it_destroy_the_volume(mesh: Mesh, launch: Launch, python: Python) -> None:
    python.run(
        PAUSE,
        "v.put(b'kept', b'1')",
        "def careless():",
        "    pause()",
        "    try: db.execute('SELECT * FROM t')",
        "    except sqlite3.OperationalError: pause(); v.destroy()",
    )
    python.start("sharing(careless)")
    assert python.guest.receive() == ""
    with mesh.frozen():
        python.guest.send("")
        assert python.guest.receive() == ""
    mesh.wait_until_healthy()
    python.guest.send("")
    assert python.failure()["code"] == "unavailable"
    assert "closed" in python.failure(PAY)["message"]
    assert launch()("Volume.open().get(b'kept')") == b"1"


def swallow_an_outage(mesh: Mesh, python: Python) -> None:
    """Leaves `a` waiting in a body that has caught an outage's error, on a healthy mesh."""
    python.run(
        "def body(n):",
        "    try: n == 1 and db.execute('SELECT * FROM t')",
        "    except sqlite3.OperationalError: pass",
        "    getcurrent().parent.switch()",
        "    own.execute('INSERT INTO t VALUES (?)', [n])",
        "    return n",
        "def resume(it, *arguments):",
        "    try: return it.switch(*arguments)",
        "    except Error as error: return str(error.code)",
    )
    with mesh.frozen():
        python.run("a.switch(1)")
    mesh.wait_until_healthy()


def test_overlapping_bodies_pass_no_outage_on(mesh: Mesh, python: Python) -> None:
    """Each starts while the one before it waits."""
    swallow_an_outage(mesh, python)
    python.run("c, d = (greenlet(lambda n: sharing(lambda: body(n))) for _ in range(2))")
    assert python("resume(b, 2), resume(a)") == ("unavailable", "unavailable")
    python.run("resume(c, 3); resume(d, 4)")
    assert python("resume(c), resume(d)") == (3, 4)
    assert python("db.execute('SELECT v FROM t').fetchall()") == [(3,), (4,)]


class Starved(Exception):
    """The known issue, as opposed to any other failure of the test."""


@pytest.mark.xfail(strict=True, raises=Starved, reason="the VFS sees only threads")
def test_known_issue_a_loop_that_lets_no_greenlet_run_outlives_an_outage(
    mesh: Mesh, python: Python
) -> None:
    swallow_an_outage(mesh, python)
    python.run(f"def pay(): sharing(lambda: {PAY})")
    outcomes = python("{resume(greenlet(pay)) for _ in range(20)}")
    if outcomes == {"unavailable"}:
        raise Starved
    assert None in outcomes


@pytest.mark.parametrize(
    "step",
    [
        "db.execute('SELECT * FROM t')",
        "db.execute('INSERT INTO t VALUES (1)')",
        "transact(db, lambda _: db.execute('INSERT INTO t VALUES (1)'))",
        "v.put(b'used', b'1')",
        "v.delete_database('other')",
    ],
    ids=["query", "write", "closure", "put", "deletion"],
)
def test_a_body_that_repeats_a_refused_step_is_told_to_return(
    mesh: Mesh, python: Python, step: str
) -> None:
    """An undeclared C program works in the same way."""
    python.run(
        PAUSE,
        "from time import sleep",
        "def patient(attempts):",
        "    pause()",
        "    try: db.execute('SELECT * FROM t')",
        "    except sqlite3.OperationalError: pause()",
        "    codes.clear()",
        "    for _ in range(attempts):",
        f"        try: return {step}",
        "        except (sqlite3.Error, Error) as error:",
        "            codes.append(str((cause(error) or error).code))",
        "            if codes[-1] != 'unavailable': raise",
        "        sleep(0.05)",
        "codes = []",
    )
    # The second outage shows that the first has left nothing behind.
    for attempts, last in ((600, "bad_request"), (1, "unavailable")):
        python.start(f"sharing(lambda: patient({attempts}))")
        assert python.guest.receive() == ""
        with mesh.frozen():
            python.guest.send("")
            assert python.guest.receive() == ""
        mesh.wait_until_healthy()
        python.guest.send("")
        failure = python.failure()
        assert (failure["code"], failure["in_doubt"]) == ("unavailable", False)
        assert python("codes[0], codes[-1]") == ("unavailable", last)


# As in a loader that took the function before the package was imported.
PRIVATELY = "import _imp, inspect; _imp.create_dynamic = inspect.unwrap(_imp.create_dynamic)"


@pytest.mark.parametrize(
    ("earlier", "connection", "form"),
    [
        ("pass", "plain", "sharing"),
        (f"{PRIVATELY}; load()", "plain", "sharing"),
        (PRIVATELY, "db", "sharing"),
        (PRIVATELY, "plain", "withhold"),
    ],
    ids=["by_importlib", "before_the_call", "in_the_body", "past_importlib"],
)
def test_greenlet_from_a_programs_own_loader_loses_no_commit(
    mesh: Mesh, before_import: Python, earlier: str, connection: str, form: str
) -> None:
    python = before_import.run(
        "from importlib.machinery import PathFinder",
        "sys.meta_path.insert(0, PathFinder)",
        "plain = sqlite3.Connection(v.uri('db'), uri=True, isolation_level=None)",
        "plain.execute('SELECT * FROM t').fetchall()",
        "def load(): return __import__('greenlet').greenlet",
        earlier,
        "def pay():",
        f"    try: {connection}.execute('INSERT INTO t VALUES (0)')",
        "    except sqlite3.Error: outcomes.append('refused')",
        "    else: outcomes.append('paid')",
        "outcomes = []",
    )
    with mesh.frozen():
        assert python.failure(f"{form}(lambda: load()(pay).switch())")["code"] == "unavailable"
    mesh.wait_until_healthy()
    assert python("outcomes") == ["refused"]


def fail_beside_another_greenlets_write(python: Python) -> bool:
    """The call reads in `own`, and the other writes in `db`. Gives its error's `rolled_back`."""
    python.run(
        "own.execute('BEGIN'); db.execute('BEGIN')",
        f"other = greenlet(lambda: {PAY})",
        "def read(): other.switch(); own.execute('SELECT 1'); v.put(b'k' * 100_000, b'')",
    )
    rolled_back: bool = python.failure("sharing(read)")["rolled_back"]
    return rolled_back


def test_a_call_that_says_rolled_back_has_rolled_back_its_own_transaction(python: Python) -> None:
    assert fail_beside_another_greenlets_write(python)
    for name in ("own", "db"):
        assert python.failure(f"{name}.commit()")["rolled_back"], name


class StrangerRolledBack(Exception):
    """The known issue, as opposed to any other failure of the test."""


@pytest.mark.xfail(strict=True, raises=StrangerRolledBack, reason="the VFS sees only threads")
def test_known_issue_a_failed_call_spares_another_greenlets_transaction(python: Python) -> None:
    if fail_beside_another_greenlets_write(python):
        raise StrangerRolledBack
    python.run("db.commit()")


@pytest.mark.xfail(strict=True, raises=Starved, reason="a repeat looks like a careless next step")
def test_known_issue_a_body_that_repeats_its_statement_outlives_an_outage(
    mesh: Mesh, python: Python
) -> None:
    """An undeclared C program works in the same way."""
    python.run(
        PAUSE,
        "stuck = []",
        "def patient():",
        "    pause()",
        "    for attempt in range(20):",
        "        try: return db.execute('SELECT * FROM t').fetchall()",
        "        except sqlite3.OperationalError as error:",
        "            if attempt == 0: pause()",
        "            elif cause(error).code != 'unavailable': raise",
        "    stuck.append(attempt)",
    )
    python.start("withhold(patient)")
    assert python.guest.receive() == ""
    with mesh.frozen():
        python.guest.send("")
        assert python.guest.receive() == ""
    mesh.wait_until_healthy()
    python.guest.send("")
    python.failure()
    if python("stuck"):
        raise Starved
