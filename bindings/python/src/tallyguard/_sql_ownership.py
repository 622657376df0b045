"""Transactions that the package must end, as opposed to the program.

A signal's handler can raise anywhere. So such a transaction has a recorded owner, and each call on
the connection first rolls back one whose owner has stopped.
"""

import sqlite3
from collections.abc import Callable, Generator, Iterator
from contextlib import suppress
from functools import partial
from itertools import repeat
from operator import call, itemgetter
from threading import get_ident
from typing import Any, NamedTuple

from ._lock import ReentrantLock
from ._sql_causes import code_of, keep_cause

Step = Callable[[], Any]
CLOSURE_MARK = "/* tallyguard's closure */"
"""The VFS lets only a statement with this mark end a transaction that began with it."""
EMPTY_CHANGE = "VACUUM temp /* tallyguard's nothing */"
"""It does nothing, and no authorizer can deny it. The VFS takes it for a change to a savepoint."""
_FORCED_ROLLBACK = 'VACUUM"main"INTO(NULL);'
"""An interrupt fails `ROLLBACK`, but rolls back when it stops a write. This one changes nothing,
and has no space at which the parser would notice the interrupt first."""
_CODES_OF_FAIL = (
    sqlite3.SQLITE_CONSTRAINT,
    sqlite3.SQLITE_CONSTRAINT_CHECK,
    sqlite3.SQLITE_CONSTRAINT_NOTNULL,
    sqlite3.SQLITE_CONSTRAINT_PRIMARYKEY,
    sqlite3.SQLITE_CONSTRAINT_ROWID,
    sqlite3.SQLITE_CONSTRAINT_TRIGGER,
    sqlite3.SQLITE_CONSTRAINT_UNIQUE,
)
"""After these, a write has left only what `FAIL` keeps, which a plain file would commit. After
another, such as a `STRICT` table's, it may have left rows that a plain file would roll back."""
_REFUSAL = (
    "the connection is in the middle of a write outside BEGIN, so this call would not be acked;"
    " make it later, or put that write between BEGIN and COMMIT"
)


def at_once(*steps: Step) -> list[Any]:
    """Python runs no signal's handler between two steps, since no bytecode lies between them."""
    results = list(map(call, steps))
    if len(results) < len(steps):
        raise RuntimeError("a callback raised StopIteration")
    return results


def statement(db: sqlite3.Connection, sql: str) -> Step:
    return partial(sqlite3.Cursor(db).execute, sql)


def _check_thread(db: sqlite3.Connection) -> None:
    """A thread that may not use the connection must not have its transaction rolled back."""
    sqlite3.Connection.cursor(db)


def _force_rollback(db: sqlite3.Connection) -> None:
    try:
        statement(db, _FORCED_ROLLBACK)()
    except sqlite3.Error as error:
        # It always fails, and its cause must not pass for a later error's.
        keep_cause(error)


def _may_have_unfinished_write(db: sqlite3.Connection) -> bool:
    try:
        statement(db, "PRAGMA tallyguard_unfinished_write")()
    except sqlite3.Error as answer:
        return str(answer) != "no write is unfinished"
    return True


class Owner(NamedTuple):
    run: Any
    """A generator, since Python itself records whether one is running."""
    admits_calls: bool


_STOPPED = Owner((_ for _ in ()), admits_calls=False)


class Ownership:
    def __init__(self) -> None:
        self.turn = ReentrantLock()
        """Keeps other threads out of a transaction that the program has not asked for."""
        self.owner: Owner | None = None
        self.writing: Any = None
        """The generator of `write`."""
        self.owes_begin = False
        """With `autocommit=False`, `sqlite3` begins no transaction after a failed commit."""

    def setting(self, name: str, value: object) -> Step:
        return partial(setattr, self, name, value)

    def abandon(self, db: sqlite3.Connection) -> None:
        """Has the program's transaction rolled back, unless it is part of one of ours."""
        _check_thread(db)
        with self.turn:
            self.owner = self.owner or _STOPPED

    def end(self, db: sqlite3.Connection, ending: Step, is_final: bool) -> None:
        """Commits or rolls back the program's transaction. A final failure abandons it."""
        _check_thread(db)
        owner = self.owner
        at_once(
            self.setting("owes_begin", True),
            self.setting("owner", owner or (_STOPPED if is_final else None)),
            ending,
            self.setting("owner", owner),
        )
        self.settle(db)

    def _refuse_inside_write(self, db: sqlite3.Connection) -> None:
        is_in_call = self.writing is not None and self.writing.gi_running
        # Python 3.11 can run a finalizer in that call before its write starts, or after it ends.
        if is_in_call and not db.in_transaction and _may_have_unfinished_write(db):
            raise sqlite3.OperationalError(_REFUSAL)

    def write(self, db: sqlite3.Connection, step: Step) -> Any:
        """Runs statements that may commit alone, and may call a function of the program's.

        A write from there, as by a signal's handler, would return before that commit.
        """
        self._refuse_inside_write(db)
        outer = self.writing

        def writing() -> Generator[list[Any], None, None]:
            yield at_once(self.setting("writing", run), step, self.setting("writing", outer))

        run = writing()
        (results,) = run
        return results[1]

    def between_writes(self, db: sqlite3.Connection, rows: Iterator[Any]) -> Iterator[Any]:
        """For `executemany` in `write`. No write is unfinished while that asks for a row."""
        held: list[Any] = []
        hold = map(held.append, map(getattr, repeat(self), repeat("writing")))
        leave = map(call, repeat(self.setting("writing", None)))
        resume = map(partial(setattr, self, "writing"), map(call, repeat(held.pop)))
        # These run no bytecode, so a signal's handler never finds `writing` set between two rows.
        steps = zip(hold, leave, self._out_of_turn(db, rows), resume, strict=False)
        return map(itemgetter(2), steps)

    def _out_of_turn(self, db: sqlite3.Connection, rows: Iterator[Any]) -> Iterator[Any]:
        """A generator may wait for another thread that uses the connection."""
        turn: Any = self.turn
        # A signal would end a wait in `acquire`. `threading.Condition` avoids that likewise.
        ways = partial(turn.acquire, False), partial(turn._acquire_restore, (1, get_ident()))
        while True:
            retaking = map(call, ways)
            try:
                turn.release()
                row = next(rows)
            except StopIteration:
                return
            finally:
                any(retaking)
            self.settle(db)
            yield row

    def settle(self, db: sqlite3.Connection) -> None:
        """Finishes what an earlier call has left. If this fails, no statement may run."""
        if self.owner is None and not self.owes_begin:
            return
        with self.turn:
            owner = self.owner
            if owner is not None and not owner.run.gi_running:
                self._roll_back(db)
            elif owner is not None and not owner.admits_calls:
                raise sqlite3.OperationalError(_REFUSAL)
            if self.owes_begin:
                if getattr(db, "autocommit", None) is False and not db.in_transaction:
                    statement(db, "BEGIN")()
                self.owes_begin = False

    def _roll_back(self, db: sqlite3.Connection) -> None:
        self.owes_begin = True
        try:
            # The VFS may hold a failed transaction that `in_transaction` does not show.
            statement(db, f"ROLLBACK {CLOSURE_MARK}")()
        except sqlite3.Error as error:
            if db.in_transaction or code_of(error) != sqlite3.SQLITE_ERROR:
                keep_cause(error)
                _force_rollback(db)
            if db.in_transaction:
                raise
        self.owner = None

    def try_settling(self, db: sqlite3.Connection, failure: BaseException) -> None:
        """For a call that has failed, and must keep its own error."""
        keep_cause(failure)
        with suppress(sqlite3.Error):
            self.settle(db)

    def transact(
        self, db: sqlite3.Connection, work: Step, *later: Step, is_closure: bool = False
    ) -> list[Any]:
        """Runs `work` and `later` in a transaction, and gives the results of `later`."""
        self._refuse_inside_write(db)
        mark = CLOSURE_MARK if is_closure else ""
        begin = statement(db, f"BEGIN IMMEDIATE {mark}" if is_closure else "BEGIN")
        ending = statement(db, f"COMMIT {mark}"), self.setting("owner", None)
        # Only `work` is SQLite's: a later error may be a converter's.
        keeping = set() if is_closure else set(_CODES_OF_FAIL)
        keep = map(call, ending)

        def owning() -> Generator[list[Any], None, None]:
            try:
                # If `BEGIN` fails, whatever is open is the program's, as after a blob's failure.
                own = self.setting("owner", owner)
                yield at_once(begin, own, work, keeping.clear, *later, *ending)
            except sqlite3.IntegrityError as error:
                # This has no call, after which a signal's handler would run and be refused.
                has_code = "sqlite_errorcode" in error.__dict__
                if has_code and error.sqlite_errorcode in keeping and db.in_transaction:
                    _ = [*keep]
                raise

        owner = Owner(owning(), admits_calls=is_closure)
        try:
            (results,) = owner.run
        except BaseException as failure:
            if self.owner is owner:
                self.try_settling(db, failure)
            raise
        return list(results[4:-2])
