"""`withhold` without `self_contained`, in a process whose other bodies share their syncs."""

import pytest
from evaluated import Launch, Python
from harness import Mesh
from test_failures import PAUSE, fail_after_pause

PAY = "db.execute('INSERT INTO t VALUES (1)')"
READ = "db.execute('SELECT * FROM t').fetchall()"
COUNT = "len(v.connect('db').execute('SELECT * FROM t').fetchall())"


@pytest.fixture
def python(launch: Launch) -> Python:
    first = launch().run("v = Volume.open()", "v.put(b'kept', b'1')")
    first.run("v.connect('db').execute('CREATE TABLE t (v)')")
    first.guest.finish()
    return launch(timeout=5).run(
        PAUSE,
        "v = Volume.open()",
        "db, own = (v.connect('db', isolation_level=None) for _ in range(2))",
        "def careless(then):",
        "    pause()",
        f"    try: {READ}",
        "    except sqlite3.OperationalError: pause()",
        "    then()",
    )


def fail_after_a_swallowed_outage(mesh: Mesh, python: Python, then: str) -> tuple[bool, bool]:
    """`then` runs on a healthy mesh. Gives the call's `in_doubt` and `rolled_back`."""
    python.start(f"withhold(lambda: careless(lambda: {then}))")
    assert python.guest.receive() == ""
    with mesh.frozen():
        python.guest.send("")
        assert python.guest.receive() == ""
    mesh.wait_until_healthy()
    python.guest.send("")
    failure = python.failure()
    assert failure["code"] == "unavailable"
    return failure["in_doubt"], failure["rolled_back"]


@pytest.mark.parametrize(
    "write",
    [
        PAY,
        f"transact(db, lambda db: {PAY})",
        "v.put(b'kept', b'2')",
        "v.delete(b'kept')",
        "v.apply(Batch().put(b'kept', b'2'))",
        "v.transact(lambda tx: tx.put(b'kept', b'2'))",
    ],
    ids=["statement", "closure", "put", "delete", "batch", "transaction"],
)
def test_a_default_body_stores_nothing_after_a_swallowed_outage(
    mesh: Mesh, python: Python, write: str
) -> None:
    assert fail_after_a_swallowed_outage(mesh, python, write) == (False, False)
    assert python(f"{COUNT}, v.get(b'kept')") == (0, b"1")


def test_a_default_body_that_repeats_a_statement_is_told_to_return(
    mesh: Mesh, python: Python
) -> None:
    python.run(
        "from time import sleep",
        "def patient():",
        "    for _ in range(600):",
        f"        try: return {READ}",
        "        except sqlite3.Error as error: codes.append(str(cause(error).code))",
        "        if codes[-1] != 'unavailable': return",
        "        sleep(0.05)",
        "codes = []",
    )
    assert fail_after_a_swallowed_outage(mesh, python, "patient()") == (False, False)
    assert python(f"codes[0], codes[-1], withhold(lambda: {READ})") == (
        "unavailable",
        "bad_request",
        [],
    )


@pytest.mark.parametrize(
    ("body", "flags", "count"),
    [
        (f"pause(); {PAY}", (False, False), 0),
        (f"{PAY}; pause(); {PAY}", (True, False), 1),
        (f"{PAY}; pause()", (True, False), 1),
        (f"v.put(b'k', b''); pause(); {PAY}", (True, False), 0),
        (f"db.execute('BEGIN'); {PAY}; pause()", (False, True), 0),
        (f"db.execute('BEGIN'); {PAY}; pause(); {READ}", (False, True), 0),
        (f"db.execute('BEGIN'); {PAY}; pause(); db.commit()", (True, False), 1),
    ],
    ids=["nothing", "second", "after_a_commit", "after_a_key", "open", "query", "commit"],
)
def test_a_default_calls_error_says_what_is_left(
    mesh: Mesh, python: Python, body: str, flags: tuple[bool, bool], count: int
) -> None:
    python.run(f"def body(): {body}")
    assert fail_after_pause(mesh, python, "withhold(body)") == flags
    if flags[1]:
        assert python.failure("db.commit()")["rolled_back"]
    assert python(COUNT) == count


@pytest.mark.parametrize("ending", ["pass", "v.put(b'k' * 100_000, b'')"], ids=["mesh", "body"])
def test_a_default_call_that_says_rolled_back_for_a_bystander_has_rolled_back_its_own(
    mesh: Mesh, python: Python, ending: str
) -> None:
    python.run(
        "own.execute('BEGIN'); db.execute('BEGIN')",
        f"def body(): {PAY}; own.execute('SELECT 1'); pause(); {ending}",
    )
    if ending == "pass":
        assert fail_after_pause(mesh, python, "withhold(body)") == (False, True)
    else:
        assert python.failure("pause = int", "withhold(body)")["rolled_back"]
    for name in ("own", "db"):
        assert python.failure(f"{name}.commit()")["rolled_back"], name


@pytest.mark.parametrize(
    "call", ["withhold(lambda: transact(db, pay))", "transact(db, pay)", "sharing(pay)"]
)
def test_other_bodies_still_wait_for_nothing(mesh: Mesh, python: Python, call: str) -> None:
    python.run(
        "import asyncio",
        f"async def task(): {READ}",
        "withhold(lambda: asyncio.run(task()))",
        f"def pay(*_): {PAY}; said.append('went on')",
        "said = []",
    )
    with mesh.frozen():
        assert python.failure(call)["in_doubt"]
    mesh.wait_until_healthy()
    assert python(f"said, {COUNT}") == (["went on"], 1)
