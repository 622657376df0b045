"""A call that returns outside a transaction is acked, whatever has cut into an earlier one."""

from pathlib import Path

import pytest
from evaluated import Launch
from harness import Mesh, build_python
from test_failures import CONNECT, IN_MEMORY, PAUSE, STORED, fail_after_pause

CALLS = [
    "execute",
    "returning",
    "failed returning",
    "failed returning that keeps",
    "query",
    "executemany",
    "executemany of an iterator",
    "executescript",
    "with",
    "failed with",
    "with and a failed commit",
    "transact",
    "failed transact",
    "stage",
    "commit and rollback",
    "backup",
]
INSERT = "db.execute('INSERT INTO t VALUES (1)')"
HANDLER = "import signal; signal.signal(signal.SIGTERM, print)"
TAKE_LOCK = "v.connect('db', timeout=0).executescript('BEGIN IMMEDIATE; ROLLBACK')"
OPEN_QUERY = "rows = db.execute('VALUES (1), (2), (3) UNION ALL SELECT v FROM t')"


@pytest.mark.parametrize("name", CALLS)
@pytest.mark.parametrize("check", ["raising({!r})", "writing({!r})"])
def test_a_signal_at_any_bytecode_loses_nothing(launch: Launch, check: str, name: str) -> None:
    source = Path(__file__).with_name("every_bytecode.py").read_text()
    launch().run(source, check.format(name))


def test_a_storm_of_signals_leaves_no_transaction_open_or_half_saved(launch: Launch) -> None:
    launch().run(Path(__file__).with_name("every_bytecode.py").read_text(), "storm()")


def test_importing_and_using_the_package_patches_nothing(mesh: Mesh, volume: str) -> None:
    script = Path(__file__).with_name("unpatched.py")
    guest = mesh.launch(build_python(script, mesh.folder / "unpatched.pyz"), volume)
    assert guest.receive() == "changed: [], has a cause: True"


def test_returning_on_a_closed_cursor_leaves_no_transaction(launch: Launch) -> None:
    python = launch().run(*CONNECT, "(cursor := db.cursor()).close()")
    failure = python.failure("cursor.execute('INSERT INTO t VALUES (2) RETURNING v')")
    assert failure["error"] == "ProgrammingError"
    assert python(INSERT, STORED) == [1]


def test_a_converters_error_leaves_no_unfinished_write(launch: Launch) -> None:
    python = launch().run(*CONNECT, "cursor = db.cursor()", "db.text_factory = int")
    python.failure("cursor.execute('INSERT INTO t VALUES (?), (2) RETURNING v', ['a']).fetchall()")
    assert python(INSERT, STORED) == ["a", 2, 1]


@pytest.mark.parametrize(
    "call",
    [
        "db.execute('INSERT INTO t VALUES (?) RETURNING v', [Interrupting()])",
        "transact(db, interrupted)",
        "with db: db.execute('BEGIN'); interrupted(db)",
    ],
)
def test_an_interrupt_does_not_fail_a_rollback(launch: Launch, call: str) -> None:
    python = launch().run(
        *CONNECT,
        "class Interrupting:",
        "    def __conform__(self, _): db.interrupt(); raise KeyError",
        "def interrupted(db): db.execute('INSERT INTO t VALUES (2)'); db.interrupt(); 1 / 0",
        OPEN_QUERY,
    )
    python.failure(call)
    assert not python(TAKE_LOCK, "db.in_transaction")
    assert "no transaction" in python.failure("db.execute('COMMIT')")["message"]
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
        "def flags(body):",
        "    try: transact(db, body)",
        "    except Unavailable as error: return error.in_doubt, error.rolled_back",
        "def charge(db):",
        f"    try: {INSERT}",
        "    except sqlite3.OperationalError: return 'not charged'",
    )
    with mesh.frozen():
        assert python("flags(lambda db: db.execute('SELECT 1'))") == (True, False)
        assert python("flags(charge)") == (True, False)
    mesh.wait_until_healthy()
    assert python(f"db.in_transaction, {STORED}") == (False, [1])
    python.run(
        PAUSE,
        "def count(db):",
        "    audit.execute('INSERT INTO t VALUES (1)'); pause(); db.execute('SELECT * FROM t')",
    )
    assert fail_after_pause(mesh, python, "transact(db, count)") == (True, False)


@pytest.mark.parametrize(
    "intrusion",
    [
        "signal.raise_signal(signal.SIGUSR1)",
        "gc.collect()",
        "signal.signal(signal.SIGALRM, save); signal.raise_signal(signal.SIGALRM)",
        "transact(other, lambda _: signal.raise_signal(signal.SIGUSR1))",
        "signal.raise_signal(signal.SIGUSR2); signal.raise_signal(signal.SIGUSR2)",
    ],
)
def test_code_that_cuts_into_a_body_waits_for_the_mesh(
    mesh: Mesh, launch: Launch, intrusion: str
) -> None:
    python = launch(timeout=2).run(
        *CONNECT,
        "import gc, signal, weakref; gc.disable(); said = []",
        "log = v.connect('log', isolation_level=None)",
        "log.execute('CREATE TABLE t (v)'); other = v.connect('other')",
        "def save(*_):",
        "    try: log.execute('INSERT INTO t VALUES (1)'); said.append('saved')",
        "    except sqlite3.Error: said.append('failed')",
        "signal.signal(signal.SIGUSR1, save)",
        "signal.signal(signal.SIGUSR2, lambda number, _: signal.signal(number, save))",
        "def attempt(step):",
        "    try: step()",
        "    except Unavailable: pass",
        "class Cycle: pass",
        "it = Cycle(); it.it = it; weakref.finalize(it, save); del it",
        f"def body(db): attempt(lambda: exec({intrusion!r})); {INSERT}; said.append('withheld')",
    )
    with mesh.frozen():
        assert python.failure("transact(db, body)")["in_doubt"]
    mesh.wait_until_healthy()
    assert python("said, signal.getsignal(signal.SIGUSR1) is save") == (
        ["failed", "withheld"],
        True,
    )


@pytest.mark.parametrize("check", ["writing_between_rows()", "failing_after_a_failure()"])
def test_a_handlers_statement_and_the_call_around_it_do_not_disturb_each_other(
    launch: Launch, check: str
) -> None:
    launch().run(Path(__file__).with_name("every_bytecode.py").read_text(), check)


@pytest.mark.parametrize("intrusion", ["signal.raise_signal(signal.SIGUSR1)", "gc.collect()"])
def test_code_that_cuts_in_leaves_a_commit_in_doubt(
    mesh: Mesh, launch: Launch, intrusion: str
) -> None:
    python = launch(timeout=3).run(
        *CONNECT,
        "import gc, signal, weakref; gc.disable(); said = []",
        "log = v.connect('log', isolation_level=None); log.execute('CREATE TABLE t (v)')",
        "def save(*_):",
        "    try: log.execute('INSERT INTO t VALUES (1)')",
        "    except sqlite3.Error: said.append('failed')",
        "signal.signal(signal.SIGUSR1, save)",
        "class Cycle: pass",
        "it = Cycle(); it.it = it; weakref.finalize(it, save); del it",
        "def commit():",
        "    try: db.execute('COMMIT')",
        f"    finally: {intrusion}",
        f"db.execute('BEGIN'); {INSERT}",
    )
    with mesh.frozen():
        failure = python.failure("commit()")
    mesh.wait_until_healthy()
    assert failure["in_doubt"]
    assert python(f"said, {STORED}") == (["failed"], [1])


def test_an_error_that_leaves_a_handler_has_its_own_cause(launch: Launch) -> None:
    python = launch(IN_MEMORY).run(
        *CONNECT,
        "import signal",
        "def load(*_):",
        "    try: db.execute('INSERT INTO t VALUES (randomblob(270000000))')",
        "    except sqlite3.Error as error: raise RuntimeError from error",
        "signal.signal(signal.SIGUSR1, load)",
    )
    assert python.failure("signal.raise_signal(signal.SIGUSR1)")["code"] == "too_large"


def test_a_handlers_exception_comes_out_after_executemany_has_waited_for_its_turn(
    launch: Launch,
) -> None:
    python = launch().run(
        *CONNECT,
        "import signal, threading, time; has_turn = threading.Event()",
        "signal.signal(signal.SIGUSR1, lambda *_: 1 / 0)",
        "def hold(_):",
        "    has_turn.set(); time.sleep(0.5)",
        "    signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)",
        "    time.sleep(0.5)",
        "holder = threading.Thread(target=transact, args=[db, hold])",
        "def rows(): holder.start(); has_turn.wait(); yield [2]; yield [3]",
    )
    failure = python.failure("db.executemany('INSERT INTO t VALUES (?)', rows()); holder.join()")
    assert failure["error"] == "ZeroDivisionError"
    assert python(INSERT, STORED) in ([1], [2, 3, 1])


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


def test_a_kept_exit_ends_every_block(launch: Launch) -> None:
    python = launch().run(
        *CONNECT,
        "db.executescript('PRAGMA foreign_keys = ON; CREATE TABLE parent (id PRIMARY KEY);'",
        "    'CREATE TABLE child (id REFERENCES parent DEFERRABLE INITIALLY DEFERRED)')",
        "class Kept: __enter__, __exit__ = db.__enter__, staticmethod(db.__exit__)",
    )
    for n in range(3):
        block = f"with Kept(): db.execute('BEGIN'); db.execute('INSERT INTO t VALUES ({n})')"
        assert python.failure(f"{block}; db.execute('INSERT INTO child VALUES (1)')")
        assert python.failure(f"{block}; 1 / 0")["error"] == "ZeroDivisionError"
        assert python(block, f"db.in_transaction, {STORED}") == (False, [*range(n + 1)])


@pytest.mark.parametrize("kept", ["partial(db.__exit__)", "copy(db.__exit__)", "Kept().leave"])
def test_a_wrapped_exit_commits_each_time(launch: Launch, kept: str) -> None:
    python = launch().run(
        *CONNECT,
        "from copy import copy; from functools import partial",
        "class Kept: leave = db.__exit__",
        f"leave = {kept}",
    )
    for n in range(3):
        write = f"db.execute('BEGIN'); db.execute('INSERT INTO t VALUES ({n})')"
        ending = "leave(None, None, None)"
        assert python(write, ending, f"db.in_transaction, {STORED}") == (False, [*range(n + 1)])


def test_a_failed_block_with_another_inside_is_not_committed(launch: Launch) -> None:
    python = launch().run(
        *CONNECT,
        "db = v.connect('db')",
        "from contextlib import ExitStack",
        "def block():",
        "    with ExitStack() as it:",
        f"        it.enter_context(db); {INSERT}",
        "        with db: db.interrupt(); 1 / 0",
        OPEN_QUERY,
    )
    assert python.failure("block()")
    python.run("from contextlib import suppress; rows.close()")
    python.run("with suppress(sqlite3.Error): db.execute('COMMIT')")
    assert python(STORED) == []


def test_a_kept_exit_leaves_another_database_alone(launch: Launch) -> None:
    python = launch().run(
        *CONNECT,
        "from contextlib import suppress",
        "db = v.connect('db')",
        "other = v.connect('other'); other.execute('CREATE TABLE t (v)')",
        "def interrupted():",
        "    leave = db.__exit__; other.execute('INSERT INTO t VALUES (1)')",
        f"    {OPEN_QUERY}; db.__enter__(); {INSERT}; db.interrupt()",
        "    with suppress(sqlite3.Error): leave(ValueError, ValueError(), None)",
        "interrupted()",
        "with suppress(sqlite3.Error): other.commit()",
    )
    assert python("v.connect('other').execute('SELECT count(*) FROM t').fetchone()[0]") == 1
    assert python("db.commit()", STORED) == []


@pytest.mark.parametrize("block", ["with ExitStack() as it: it.enter_context(own);", "with own:"])
def test_a_failed_block_is_not_committed_if_its_exit_is_looked_up_late(
    launch: Launch, block: str
) -> None:
    python = launch().run(
        *CONNECT,
        "from contextlib import ExitStack",
        "class Own:",
        "    def __enter__(self): return db.__enter__()",
        "    def __exit__(self, *outcome): return db.__exit__(*outcome)",
        "own, db = Own(), v.connect('db')",
        OPEN_QUERY,
    )
    python.failure(f"{block} {INSERT}; db.interrupt(); 1 / 0")
    assert python.failure("rows.close(); db.execute('COMMIT')")
    assert python(STORED) == []


def test_a_closure_needs_no_import(launch: Launch) -> None:
    python = launch().run(
        *CONNECT,
        "import sys; from unittest.mock import patch",
        # This is what a finalizer finds as Python exits.
        "with patch.object(sys, 'meta_path', None), patch.dict(sys.modules, clear=True):",
        f"    transact(db, lambda db: {INSERT}.rowcount)",
        f"    try: transact(db, lambda db: {INSERT})",
        "    except sqlite3.IntegrityError: pass",
    )
    assert python(STORED) == [1]


def test_a_rollback_leaves_the_cause_of_a_wrapped_error(mesh: Mesh, launch: Launch) -> None:
    python = launch(timeout=2).run(
        *CONNECT,
        "def load():",
        "    try: db.execute('SELECT * FROM t')",
        "    except sqlite3.Error as error: raise sqlite3.DatabaseError from error",
        "def why():",
        "    try: load()",
        "    except sqlite3.Error as error: db.rollback(); return type(cause(error)).__name__",
    )
    with mesh.frozen():
        found = python("why()")
    mesh.wait_until_healthy()
    assert found == "Unavailable"


@pytest.mark.parametrize(
    "write",
    [
        "db.execute(sql)",
        "db.executemany(sql, [(), ()])",
        "db.executescript(f'{sql}; {sql}')",
        "db.execute(f'{sql} RETURNING v').fetchall()",
    ],
)
def test_a_finalizer_may_write_wherever_the_collector_starts(launch: Launch, write: str) -> None:
    python = launch().run(
        *CONNECT,
        "import gc; refusals, unacked, other = [], [], v.connect('db')",
        "def count(db): return db.execute('SELECT count(*) FROM t').fetchall()",
        "class Session:",
        "    def __init__(self): self.me = self",
        "    def __del__(self):",
        "        try: db.execute('INSERT INTO t SELECT count(*) FROM t')",
        "        except sqlite3.Error as error: return refusals.append(str(error))",
        "        if count(db) != count(other): unacked.append(count(db))",
        "for allocations in range(1, 60):",
        "    sql = f'DELETE FROM t WHERE v = -{allocations}'",
        "    gc.set_threshold(10_000); gc.collect(0); Session(); gc.set_threshold(allocations)",
        f"    {write}",
        "gc.collect()",
    )
    assert python("unacked, refusals") == ([], [])
    assert python(STORED) == list(range(59))


@pytest.mark.parametrize("start", ["None", "db.execute('BEGIN')"])
@pytest.mark.parametrize("call", ["db.execute(sql, row)", "db.executemany(sql, [row])"])
def test_the_same_sql_from_inside_an_adapter_leaves_the_outer_parameters_alone(
    launch: Launch, start: str, call: str
) -> None:
    python = launch().run(
        *CONNECT,
        "sql = 'INSERT INTO t VALUES (? || ?)'",
        "def write(*row):",
        f"    {call}",
        "class Late:",
        "    def __conform__(self, _): write('inner', ' row'); return ' row'",
    )
    python.run(start, "write('outer', Late())", "db.commit()")
    assert python(STORED) == ["inner row", "outer row"]


def test_a_block_that_never_began_swallows_no_handlers_exception(launch: Launch) -> None:
    python = launch().run(
        *CONNECT,
        "import ctypes, functools, gc, operator, signal",
        "def expire(*_): raise TimeoutError",
        "signal.signal(signal.SIGUSR1, expire)",
        "send = functools.partial(ctypes.CDLL(None)['raise'], int(signal.SIGUSR1))",
        "def collect():",
        "    gc.disable(); gc.collect(); db.__exit__",
        "    list(map(operator.call, [send, gc.collect]))",
    )
    assert python.failure("collect()")["error"] == "TimeoutError"
