"""A call that returns outside a transaction is acked, whatever has cut into an earlier one."""

from pathlib import Path

import pytest
from evaluated import Launch
from harness import Mesh
from test_failures import CONNECT, PAUSE, STORED, fail_after_pause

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
HANDLER = "import signal; signal.signal(signal.SIGTERM, print)"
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


def test_a_handler_changes_nothing_of_what_a_body_does_in_an_outage(
    mesh: Mesh, launch: Launch
) -> None:
    python = launch(timeout=3).run(
        *CONNECT,
        HANDLER,
        "audit = v.connect('audit', isolation_level=None); audit.execute('CREATE TABLE t (v)')",
        "def flags(call, *arguments):",
        "    try: call(*arguments)",
        "    except Unavailable as error: return error.in_doubt, error.rolled_back",
        "def charge():",
        f"    try: {INSERT}",
        "    except sqlite3.OperationalError: return 'not charged'",
    )
    with mesh.frozen():
        assert python("flags(transact, db, lambda db: db.execute('SELECT 1'))") == (False, True)
        assert python("flags(withhold, charge)") == (True, False)
    mesh.wait_until_healthy()
    assert python(f"db.in_transaction, {STORED}") == (False, [1])
    python.run(
        PAUSE,
        "def count(db):",
        "    audit.execute('INSERT INTO t VALUES (1)'); pause(); db.execute('SELECT * FROM t')",
    )
    assert fail_after_pause(mesh, python, "transact(db, count)") == (True, False)


def test_with_a_handler_a_plain_connection_goes_on_after_an_interrupt(launch: Launch) -> None:
    python = launch().run(
        *CONNECT,
        HANDLER,
        "db = sqlite3.Connection(v.uri('db'), uri=True, isolation_level=None)",
        OPEN_QUERY,
    )
    python.failure(f"transact(db, lambda db: ({INSERT}, db.interrupt(), 1 / 0))")
    assert python("rows.close(); db.rollback()", INSERT, STORED) == [1]


@pytest.mark.parametrize("call", ["withhold(body)", "transact(db, body)"])
@pytest.mark.parametrize(
    "intrusion",
    [
        "signal.raise_signal(signal.SIGUSR1)",
        "gc.collect()",
        "withhold(lambda: signal.raise_signal(signal.SIGUSR1))",
        "signal.raise_signal(signal.SIGUSR2); signal.raise_signal(signal.SIGUSR2)",
    ],
)
def test_code_that_cuts_into_a_body_waits_for_the_mesh(
    mesh: Mesh, launch: Launch, call: str, intrusion: str
) -> None:
    python = launch(timeout=2).run(
        *CONNECT,
        "import gc, signal, weakref; gc.disable(); said = []",
        "log = sqlite3.Connection(v.uri('log'), uri=True, isolation_level=None)",
        "log.execute('CREATE TABLE t (v)')",
        "def save(*_):",
        "    try: log.execute('INSERT INTO t VALUES (1)'); said.append('saved')",
        "    except sqlite3.Error: said.append('failed')",
        "signal.signal(signal.SIGUSR1, save)",
        "signal.signal(signal.SIGUSR2, lambda number, _: signal.signal(number, save))",
        "class Cycle: pass",
        "it = Cycle(); it.it = it; weakref.finalize(it, save); del it",
        f"def body(*_): {intrusion}; {INSERT}; said.append('withheld')",
    )
    with mesh.frozen():
        assert python.failure(call)["in_doubt"]
    mesh.wait_until_healthy()
    assert python("said, signal.getsignal(signal.SIGUSR1) is save") == (
        ["failed", "withheld"],
        True,
    )


def test_a_body_leaves_a_handlers_flags_as_they_were(launch: Launch) -> None:
    python = launch().run(
        HANDLER,
        "import ctypes",
        "def flags():",
        "    action = (ctypes.c_int * 128)()",
        "    ctypes.CDLL(None).sigaction(signal.SIGTERM, None, action)",
        "    return action[34]",
        "default = flags(); signal.siginterrupt(signal.SIGTERM, False); asked = flags()",
    )
    assert python("default != asked == withhold(flags) == flags()")


@pytest.mark.parametrize("check", ["writing_between_rows()", "failing_after_a_failure()"])
def test_a_handlers_statement_and_the_call_around_it_do_not_disturb_each_other(
    launch: Launch, check: str
) -> None:
    launch().run(Path(__file__).with_name("every_bytecode.py").read_text(), check)


@pytest.mark.xfail(strict=True, reason="a thread has room for one cause")
def test_known_issue_a_handlers_plain_cursor_leaves_the_cause_of_a_failure(launch: Launch) -> None:
    source = Path(__file__).with_name("every_bytecode.py").read_text()
    launch().run(source, "failing_after_a_failure(sqlite3.Cursor)")


def test_a_handlers_exception_comes_out_while_executemany_waits_for_its_turn(
    launch: Launch,
) -> None:
    python = launch().run(
        *CONNECT,
        "import signal, threading, time; has_turn = threading.Event()",
        "signal.signal(signal.SIGUSR1, lambda *_: 1 / 0)",
        "def hold():",
        "    with db.ownership.turn:",
        "        has_turn.set(); time.sleep(0.5)",
        "        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)",
        "        time.sleep(0.5)",
        "def rows(): threading.Thread(target=hold).start(); has_turn.wait(); yield [2]",
    )
    failure = python.failure("db.executemany('INSERT INTO t VALUES (?)', rows())")
    assert failure["error"] == "ZeroDivisionError"
    assert python(INSERT, STORED) == [1]


def test_a_setter_does_not_commit_a_failed_block(launch: Launch) -> None:
    python = launch().run(*CONNECT, "db.execute('BEGIN')", INSERT, OPEN_QUERY)
    python.failure("with db: db.interrupt(); 1 / 0")
    assert python("rows.close(); db.isolation_level = None", STORED) == []


@pytest.mark.parametrize(
    "kind", ["def run(self): {} yield", "async def run(self): {} await Step()"]
)
def test_a_block_that_the_collector_ends_is_rolled_back(launch: Launch, kind: str) -> None:
    python = launch().run(
        *CONNECT,
        "import gc; gc.disable()",
        "class Step:",
        "    def __await__(self): yield",
        "class Job:",
        "    " + kind.format(f"\n        with db: db.execute('BEGIN'); {INSERT};"),
        # The young collection has the program's generator finalized after what it makes later.
        "job = Job(); job.steps = job.run(); gc.collect(0); job.steps.send(None)",
        "del job; gc.collect()",
    )
    assert python(f"db.in_transaction, db.commit(), {STORED}") == (False, None, [])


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
