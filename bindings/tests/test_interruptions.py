"""Forks, signals, exits and cancellations, in the middle of the Python package's calls."""

import json
import time

import pytest
from evaluated import Launch
from harness import Mesh
from test_python import BARE, OPEN, OPEN_BARE

SHARED = (
    OPEN,
    "db = v.connect('app.db', check_same_thread=False, isolation_level=None)",
    "import os, signal, sys, threading, time",
    "def start(call, *arguments):",
    "    thread = threading.Thread(target=call, args=arguments, daemon=True)",
    "    return thread.start() or thread",
    "def until(is_so):",
    "    while not is_so(): time.sleep(0.001)",
)
IN_CHILD = (
    "def in_child(call):",
    "    if os.fork() == 0:",
    "        signal.signal(signal.SIGALRM, signal.SIG_DFL); signal.alarm(30)",
    "        try: call()",
    "        except Exception as error:",
    "            os._exit(7 if 'fork' in str(cause(error) or error) else 1)",
    "        os._exit(0)",
    "    return os.waitstatus_to_exitcode(os.wait()[1])",
)
TRANSACTIONS = ["v.transact({})", "transact(db, {})"]


@pytest.mark.parametrize("call", ["v.delete('key')", "db.execute('SELECT * FROM sqlite_schema')"])
def test_a_child_of_fork_gets_an_error(launch: Launch, call: str) -> None:
    python = launch().run(*SHARED, *IN_CHILD, "v.put('key', 'kept')")
    assert python(f"in_child(lambda: {call}), v.get('key')") == (7, b"kept")


def test_a_child_of_fork_runs_no_body(launch: Launch) -> None:
    """SQLite's mutexes may be held there by threads that the child lacks."""
    python = launch().run(*SHARED, *IN_CHILD)
    assert python("in_child(lambda: transact(db, lambda _: os._exit(3)))") == 7


@pytest.mark.parametrize("call", TRANSACTIONS)
def test_a_childs_transaction_is_refused_even_while_its_parent_is_in_one(
    launch: Launch, call: str
) -> None:
    python = launch().run(
        *SHARED, *IN_CHILD, "inside, leave = threading.Event(), threading.Event()"
    )
    attempt = f"in_child(lambda: {call.format('lambda _: None')})"
    assert python(attempt) == 7
    python.run(f"start(lambda: {call.format('lambda _: (inside.set(), leave.wait())')})")
    assert python("inside.wait()", attempt) == 7


def test_a_child_that_only_exits_writes_nothing_to_a_draft(launch: Launch) -> None:
    python = launch().run(*BARE, OPEN_BARE, "import os", "draft = owner.draft()")
    python.run("draft.replace('state').write(owner.key('state').seal(b'kept'))")
    python.run("if os.fork() == 0: raise SystemExit", "os.wait()", "draft.sync(b'kept').advance()")
    assert launch().run(*BARE, OPEN_BARE)("state") == b"kept"


@pytest.mark.parametrize("exception", ["Deadline", "TimeoutError"])
def test_a_signal_in_the_main_thread_releases_no_other_threads_transaction(
    mesh: Mesh, launch: Launch, exception: str
) -> None:
    python = launch(timeout=3).run(*SHARED, "db.execute('CREATE TABLE t (v)')", "said = []")
    python.run(
        "class Deadline(Exception):",
        "    def __init__(self): super().__init__('too long')",
        f"def on_signal(*_): raise {exception}",
        "signal.signal(signal.SIGUSR1, on_signal)",
        "def ask(body):",
        "    try: transact(db, body)",
        "    except Exception as error: return type(error).__name__, vars(error).get('in_doubt')",
        "def insert(db):",
        "    db.execute('INSERT INTO t VALUES (1)')",
        "    threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGUSR1]).start()",
        "def worker(): turns.acquire(); said.append(ask(insert))",
        "turns = threading.Semaphore(0)",
    )
    with mesh.frozen():
        # The main thread waits for the mesh when the signal comes, with the worker behind it.
        python.run("start(ask, lambda _: (turns.release(), time.sleep(0.2)))", "turns.acquire()")
        python.run("last = start(worker)", "own = ask(lambda _: turns.release())", "last.join()")
    mesh.wait_until_healthy()
    assert python("own, said") == ((exception, None), [("Unavailable", True)])


def test_nor_does_it_fail_one_that_is_acked_afterwards(mesh: Mesh, launch: Launch) -> None:
    python = launch().run(*SHARED, "db.execute('CREATE TABLE t (v)')", "said = []")
    python.run(
        "raised = threading.Event()",
        "def on_signal(*_): raised.set(); raise TimeoutError",
        "signal.signal(signal.SIGUSR1, on_signal)",
        "def insert(tx):",
        "    os.kill(os.getpid(), signal.SIGUSR1); print(flush=True)",
        "    return tx.execute('INSERT INTO t VALUES (1)').rowcount",
        "worker = threading.Thread(target=lambda: said.append(transact(db, insert)))",
    )
    with mesh.frozen():
        python.start("transact(db, lambda _: worker.start()); until(raised.is_set)")
        assert python.guest.receive() == ""
    assert python.failure()["error"] == "TimeoutError"
    assert python("worker.join()", "said, db.execute('SELECT v FROM t').fetchall()") == (
        [1],
        [(1,)],
    )


def test_a_closure_that_waited_for_its_turn_counts_for_the_body_that_called_it(
    mesh: Mesh, launch: Launch
) -> None:
    python = launch(timeout=5).run(*SHARED, "db.execute('CREATE TABLE t (v)')")
    python.run(
        "own, inside = v.connect('own.db'), threading.Event()",
        "def request(_):",
        "    start(transact, db, lambda _: (inside.set(), time.sleep(0.2))); inside.wait()",
        "    transact(db, lambda db: db.execute('INSERT INTO t VALUES (1)').close())",
        "    print(flush=True); sys.stdin.readline()",
    )
    python.start("transact(own, request)")
    assert python.guest.receive() == ""
    with mesh.frozen():
        python.guest.send("")
        failure = python.failure()
    mesh.wait_until_healthy()
    assert python("db.execute('SELECT v FROM t').fetchall()") == [(1,)]
    assert (failure["code"], failure["in_doubt"]) == ("unavailable", True)


def test_a_handler_may_wait_for_its_turn_at_any_line_of_another_closures(launch: Launch) -> None:
    python = launch().run(
        *SHARED,
        "shared, lines = v.connect('log.db', check_same_thread=False), []",
        # A tracer stands in for a signal's handler. Another thread has the turn each time.
        "def tracer(frame, event, _):",
        "    inside = threading.Event()",
        "    ahead = start(transact, shared, lambda _: (inside.set(), time.sleep(0.05)))",
        "    inside.wait(); transact(shared, lambda _: lines.append(event)); ahead.join()",
        "    return tracer",
        "start(lambda: (time.sleep(120), os._exit(1)))",
    )
    python.run("sys.settrace(tracer); transact(db, lambda _: None); sys.settrace(None)")
    assert python("lines") == ["call", "line", "call", "line", "return", "return"]


@pytest.mark.parametrize("call", TRANSACTIONS)
def test_what_a_handler_raises_on_the_way_into_a_body_comes_out_as_itself(
    launch: Launch, call: str
) -> None:
    python = launch().run(
        *SHARED,
        "def at_each_step(step):",
        "    entries = iter(range(1000)); v.transact(id)",
        # A tracer runs where a signal's handler can: at each entry to a frame.
        "    def tracer(frame, *_):",
        "        if frame.f_code.co_name != '__exit__' and next(entries) == step:",
        "            raise TimeoutError",
        "    try: sys.settrace(tracer); return " + call.format("lambda *_: 'done'"),
        "    except BaseException as error: return type(error).__name__",
        "    finally: sys.settrace(None)",
    )
    assert python("{at_each_step(step) for step in range(40)}") == {"TimeoutError", "done"}


@pytest.mark.parametrize(
    "call",
    [
        "transact(db, lambda db: db.execute('SELECT 1').fetchall())",
        "db.execute('SELECT 1').fetchall()",
        "db.rollback()",
        "v.transact(id)",
        "v.close()",
    ],
)
def test_a_signals_exception_leaves_no_lock_held(launch: Launch, call: str) -> None:
    """Each version of Python looks for signals at other places. Only `close` shows it on 3.11."""
    python = launch().run(
        *SHARED,
        "import _thread, gc, itertools",
        "def handler(*_):",
        "    global left",
        "    left -= 1",
        "    if left == 0: raise TimeoutError",
        # No call follows this, so the handler runs again at the next place in its caller.
        "    if left > 0: _ = [*map(_thread.interrupt_main, [signal.SIGUSR1])]",
        "signal.signal(signal.SIGUSR1, handler)",
        "def is_interrupted(place):",
        "    global left",
        "    left = place",
        f"    try: _thread.interrupt_main(signal.SIGUSR1); {call}",
        "    except Exception: assert left == 0",
        "    finally: is_reached, left = left == 0, 0",
        "    return is_reached",
        "def locks(): return [it for it in gc.get_objects() if type(it) in kinds]",
        "kinds = _thread.RLock, *_thread.RLock.__subclasses__()",
        f"{call}; known, leaks = locks(), []",
        "for place in itertools.takewhile(is_interrupted, itertools.count(1)):",
        "    if db.in_transaction or any(lock._is_owned() for lock in known): leaks.append(place)",
    )
    # The SQL calls are native, and so have few places.
    least = 5 if call.startswith("v.") else 1
    assert python(f"v._closing in known, place > {least}, leaks[:1]") == (True, True, [])


@pytest.mark.parametrize("call", TRANSACTIONS)
def test_an_exit_keeps_its_code_though_a_daemon_thread_is_in_a_body(
    launch: Launch, call: str
) -> None:
    python = launch().run(
        *SHARED,
        "inside = threading.Event()",
        "def slow(_):",
        "    inside.set()",
        "    for _ in range(300): time.sleep(0.001)",
        # The thread wakes while the interpreter is being taken down.
        "class Late:",
        "    def __del__(self, sleep=time.sleep): sleep(0.5)",
        "sys.modules['late'] = Late()",
        f"start(lambda: {call.format('slow')})",
    )
    python.guest.send(json.dumps(["inside.wait()", "sys.exit(4)"]))
    assert python.guest.process.wait() == 4


@pytest.mark.parametrize(
    "block",
    [
        "def block():\n with v: v.put('key', '')",
        "async def put():\n async with aio.Volume(v) as a: await a.put('key', '')\n"
        "def block(): asyncio.run(put())",
    ],
    ids=["with", "async-with"],
)
def test_a_failed_close_does_not_replace_the_error_of_its_block(
    mesh: Mesh, launch: Launch, block: str
) -> None:
    python = launch(timeout=2).run(OPEN, "import asyncio; from tallyguard import aio", block)
    with mesh.frozen():
        python.run("try: block()", "except Error as error: caught = error")
    mesh.wait_until_healthy()
    assert python("caught.in_doubt, isinstance(caught.__context__, Error)") == (True, False)


def test_a_write_needs_no_free_descriptor(launch: Launch) -> None:
    launch().run(OPEN, "v.put('inherited', '')")
    python = launch().run(OPEN, "v.put('own', '')", "from resource import RLIMIT_NOFILE, setrlimit")
    assert python("setrlimit(RLIMIT_NOFILE, (3, 3))", "v.put('key', '') - v.epoch") == 2


def test_an_exit_handler_may_wait_for_another_threads_transaction(launch: Launch) -> None:
    python = launch().run(
        *SHARED,
        "import atexit, tallyguard._callbacks as callbacks",
        "go = threading.Event()",
        "worker = start(lambda: go.wait() and v.transact(lambda tx: tx.put('last', 'flushed')))",
        "def flush(): go.set(); worker.join(20)",
        # Loading the module again registers its handler after this one, as a later import would.
        "atexit._clear(); atexit.register(flush)",
        "exec(callbacks.__loader__.get_code(callbacks.__name__), vars(callbacks))",
        "sys.modules['tallyguard._queue'].gates = callbacks.gates",
    )
    python.guest.send(json.dumps(["sys.exit(4)"]))
    assert python.guest.process.wait() == 4
    assert launch().run(OPEN)("v.get('last')") == b"flushed"


@pytest.mark.parametrize(
    "call",
    [
        "v.transact, lambda _: until(inside.set)",
        "transact, db, lambda _: until(inside.set)",
        "db.execute, 'SELECT stay()'",
        "db.execute, 'SELECT ?', [Stay()]",
        "db.executemany, 'DELETE FROM t WHERE v = ?', map(stay, 'a')",
        "setattr(db, 'row_factory', stay) or db.execute('SELECT 1').fetchall",
    ],
    ids=["body", "sql-body", "function", "adapter", "iterator", "row-factory"],
)
def test_an_exit_keeps_its_code_though_a_body_never_ends(launch: Launch, call: str) -> None:
    python = launch().run(
        *SHARED,
        "inside = threading.Event()",
        "def stay(*_): until(inside.set)",
        "class Stay: __conform__ = stay",
        "db.create_function('stay', 0, stay); db.execute('CREATE TABLE t (v)')",
        "class Late:",
        "    def __del__(self, sleep=time.sleep): sleep(3)",
        "sys.modules['late'] = Late()",
        f"start({call})",
    )
    python.guest.send(json.dumps(["inside.wait()", "sys.exit(4)"]))
    assert python.guest.process.wait() == 4


@pytest.mark.parametrize("first", ["close", "destroy"])
def test_a_second_close_does_not_succeed_where_the_first_failed(
    mesh: Mesh, launch: Launch, first: str
) -> None:
    python = launch(timeout=1).run(OPEN)
    with mesh.frozen():
        assert python.failure("v.put('key', '')")["in_doubt"]
        assert python.failure(f"v.{first}()")["in_doubt"]
        again = python.failure("v.close()")
    mesh.wait_until_healthy()
    assert (again["code"], again["in_doubt"], again["fatal"]) == ("unavailable", True, True)


@pytest.mark.parametrize("is_overwritten", [False, True])
def test_a_bare_append_needs_no_spare_descriptor(
    mesh: Mesh, launch: Launch, volume: str, is_overwritten: bool
) -> None:
    python = launch().run(
        "import resource, tallyguard; from tallyguard.bare import Owner",
        "owner, _ = Owner.open(lambda head: head.verify_empty())",
        "draft = owner.draft()",
        "with draft.create('snapshot') as file: file.write(b'x' * 64)",
        "log = draft.create('log'); log.write(b'x'); draft.sync(b'').advance()",
        "draft = owner.draft(); draft.include(log); log.write(b'y')",
        "def append():",
        "    resource.setrlimit(resource.RLIMIT_NOFILE, (3, 3))",
        "    try: draft.sync(b'').advance()",
        "    except tallyguard.Error as error: return error.code",
        "    return 'acked'",
    )
    if is_overwritten:
        (snapshot,) = (mesh.folder / volume).glob("*.snapshot")
        # A backup comes later than one tick of the kernel's clock.
        time.sleep(0.02)
        snapshot.write_bytes(bytes(64))
    assert python("append()") == ("io" if is_overwritten else "acked")
