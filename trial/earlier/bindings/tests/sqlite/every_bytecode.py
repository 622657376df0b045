"""For an enclave: has a signal land before each bytecode of a call and its caller in turn."""

import dis
import signal
import sqlite3
import sys
from collections.abc import Callable
from contextlib import suppress
from itertools import count, cycle
from random import uniform
from typing import Any

import tallyguard
from tallyguard import Connection

VOLUME = tallyguard.Volume.open()
SCHEMA = """CREATE TABLE t (v UNIQUE NOT NULL); CREATE TABLE log (v);
    CREATE TABLE parent (v PRIMARY KEY);
    CREATE TABLE child (v REFERENCES parent DEFERRABLE INITIALLY DEFERRED);
    PRAGMA foreign_keys = 1"""
db = VOLUME.connect("db", isolation_level=None, timeout=0)
other = VOLUME.connect("db", isolation_level=None, timeout=0)
db.executescript(SCHEMA)
db.create_function("same", 1, lambda value: value)
numbers = count(1)


class Signalled(BaseException):
    pass


def pair(db: Connection, ending: Callable[[Connection], object] = id) -> None:
    """Two writes that must be kept or dropped together."""
    number = next(numbers)
    db.execute(f"INSERT INTO t VALUES ({number})")
    db.execute(f"INSERT INTO t VALUES (-{number})")
    ending(db)


def decline(db: Connection) -> None:
    db.execute("INSERT INTO t VALUES ('declined')")
    raise PermissionError


def break_commit(db: Connection) -> None:
    db.execute("INSERT INTO t VALUES ('declined')")
    db.execute("INSERT INTO child VALUES (1)")


def block(ending: Callable[[Connection], object] = id) -> None:
    with db:
        db.execute("BEGIN")
        pair(db, ending)


def staged() -> None:
    with db:
        db.begin()
        for number in (positive := next(numbers)), -positive:
            db.stage("INSERT INTO t VALUES (?)", [number])


def insert(rest: str = "", function: str = "same", on_conflict: str = "ABORT") -> str:
    number = next(numbers)
    return f"INSERT OR {on_conflict} INTO t VALUES ({number}), ({function}(-{number})) {rest}"


def script() -> None:
    db.executescript(f"{insert('RETURNING v')}; BEGIN; {insert(function='')}; END")


def many(kind: Callable[[Any], Any]) -> None:
    db.executemany("INSERT INTO t VALUES (?1), (same(-?1))", kind([[next(numbers)] for _ in "a"]))


CALLS: dict[str, Callable[[], object]] = {
    "execute": lambda: db.execute(insert()),
    "returning": lambda: db.execute(insert("RETURNING v")).fetchall(),
    "failed returning": lambda: db.execute("INSERT INTO t VALUES (0), (0) RETURNING v"),
    "failed returning that keeps": lambda: db.execute(insert(", (NULL) RETURNING v", "", "FAIL")),
    "query": lambda: (rows := db.execute("VALUES (1), (2), (3)"), next(rows), rows.fetchmany(5)),
    "executemany": lambda: many(list),
    "executemany of an iterator": lambda: many(iter),
    "executescript": script,
    "with": block,
    "failed with": lambda: block(decline),
    "with and a failed commit": lambda: block(break_commit),
    "transact": lambda: tallyguard.transact(db, pair),
    "failed transact": lambda: tallyguard.transact(db, lambda db: pair(db, decline)),
    "stage": staged,
    "commit and rollback": lambda: (db.commit(), db.rollback()),
    "backup": lambda: db.backup(sqlite3.connect(":memory:")),
}


def is_edge_of_a_block(frame: Any) -> bool:
    """The line of a `with` enters and leaves its block, and Python looks for no signal between."""
    is_in_block = frame.f_code in (block.__code__, staged.__code__)
    return is_in_block and frame.f_lineno in (None, frame.f_code.co_firstlineno + 1)


def run_traced(call: Callable[[], object], at_bytecode: Callable[[], None]) -> object:
    """Gives what `call` has raised, so that it stays alive as in an `except` block."""

    def trace(frame: Any, event: str, _: object) -> Any:
        frame.f_trace_opcodes = True
        # Python leaves these markers outside any `try`, and looks for no signal at them.
        name = dis.opname[frame.f_code.co_code[frame.f_lasti]]
        if event == "opcode" and name not in ("NOP", "NOT_TAKEN"):
            at_bytecode()
        return trace

    # Python 3.12 gives no such events unless some frame has asked for them before.
    sys._getframe().f_trace_opcodes = True
    try:
        sys.settrace(trace)
        call()
    except (Signalled, PermissionError, sqlite3.Error, RuntimeError) as error:
        return error
    finally:
        sys.settrace(None)
    return None


def saved(table: str, connection: Connection = other) -> set[Any]:
    return {value for (value,) in connection.execute(f"SELECT v FROM {table}").fetchall()}


def check_whole() -> None:
    """The lock is free, a write commits, and no call has been saved in part."""
    other.executescript("BEGIN IMMEDIATE; ROLLBACK")
    db.execute("DELETE FROM log WHERE 0")
    assert not db.in_transaction
    rows = saved("t", db)
    assert not rows & {0, "declined"} and rows == {-value for value in rows}


def raising(name: str) -> None:
    def count_down() -> None:
        nonlocal left
        if not is_edge_of_a_block(sys._getframe(2)) and (left := left - 1) == 0:
            raise Signalled

    for place in count(1):
        left, before = place, saved("t")
        raised = run_traced(CALLS[name], count_down)
        check_whole()
        if left > 0:
            break
        # Python drops an exception that is raised while it discards a generator.
        assert raised is not None or saved("t") > before
    assert place > 5


def writing(name: str) -> None:
    """What a handler writes or reads is acked by then, so it does not matter how that ends."""
    places, written, wrong = count(), set(), list[str]()

    def handler(*_: object) -> None:
        if db.in_transaction and name.split()[-1] in ("with", "commit", "stage"):
            return  # The program has asked for this transaction.
        number = next(numbers)
        # It is refused inside a closure, or a function, of the same connection.
        with suppress(sqlite3.ProgrammingError):
            db.execute(f"INSERT INTO log VALUES ({number}) {'RETURNING v' * (next(places) % 2)}")
            written.add(number)
            if number not in saved("log") or saved("t", db) != saved("t"):
                wrong.append("uncommitted")

    signal.signal(signal.SIGTERM, handler)
    raised = run_traced(CALLS[name], lambda: signal.raise_signal(signal.SIGTERM))
    assert not wrong, wrong[0]
    assert len(written) > 5 and written == saved("log")
    assert (raised is not None) == ("failed" in name), raised
    check_whole()


def writing_between_rows() -> None:
    """The statement calls no function of the program's, so no write may be refused."""
    rows = iter([[1], [2]])
    raised = run_traced(
        lambda: db.executemany("INSERT INTO t VALUES (?)", rows),
        lambda: db.execute("INSERT INTO log VALUES (1)").close(),
    )
    assert raised is None and saved("t") == {1, 2}, raised


def failing_after_a_failure() -> None:
    """A handler's own refusal leaves the cause of the error that is on its way out."""
    VOLUME.close()
    causes = []

    def handler(*_: object) -> None:
        try:
            other.execute("SELECT * FROM log")
        except sqlite3.Error as error:
            causes.append(tallyguard.cause(error))

    def count_down() -> None:
        nonlocal left
        left -= 1
        if left == 0:
            signal.raise_signal(signal.SIGTERM)

    def write() -> None:
        try:
            db.execute("INSERT INTO t VALUES (1)")
        finally:
            count_down()

    def refused() -> str:
        error = run_traced(write, count_down)
        assert isinstance(error, sqlite3.Error)
        return str(tallyguard.cause(error))

    signal.signal(signal.SIGTERM, handler)
    left = 0
    expected = refused()
    assert expected != "None"
    for place in range(1, 1 - left):
        left = place
        assert refused() == expected, place
    assert any(causes)


def storm() -> None:
    """Real signals, which land wherever Python looks for them."""
    is_armed, landed = False, 0

    def handler(*_: object) -> None:
        nonlocal is_armed
        if is_armed:
            is_armed = False
            raise Signalled

    signal.signal(signal.SIGALRM, handler)
    for name in cycle(it for it in CALLS if it.endswith(("with", "commit", "transact", "stage"))):
        signal.setitimer(signal.ITIMER_REAL, uniform(1e-6, 1e-3 if landed % 2 else 5e-5), 1e-3)
        try:
            is_armed = True
            with suppress(PermissionError, sqlite3.IntegrityError):
                CALLS[name]()
            is_armed = False
        except Signalled:
            landed += 1
        check_whole()
        if landed == 500:
            break
    signal.setitimer(signal.ITIMER_REAL, 0)
