"""What the methods of a sealed connection and its cursors are wrapped in."""

import sqlite3
from collections.abc import Callable
from functools import wraps
from typing import Any

from ._sql_causes import as_one_call, cause, code_of, keep_cause
from ._sql_intruders import look_for_coroutines
from ._sql_ownership import EMPTY_CHANGE, statement

_AFTER_ROLLBACK = sqlite3.SQLITE_FULL, sqlite3.SQLITE_ABORT_ROLLBACK


def in_turn(method: Callable[..., Any]) -> Any:
    """Keeps a call out of the package's own transactions, and keeps its error's cause."""

    @wraps(method)
    def call(self: Any, *arguments: Any, **options: Any) -> Any:
        db = getattr(self, "connection", self)
        look_for_coroutines()
        with db.ownership.turn:
            try:
                db.ownership.settle(db)
                return method(self, *arguments, **options)
            except BaseException as failure:
                # A signal may have stopped the first attempt, and other writers wait.
                db.ownership.try_settling(db, failure)
                raise

    return call


def as_batch(method: Callable[..., Any]) -> Any:
    return wraps(method)(as_one_call(method))


def confirming(method: Callable[..., Any]) -> Any:
    """SQLite prepares from its copy of the schema, so its error needs the mesh's word too."""

    @wraps(method)
    def call(self: Any, *arguments: Any, **options: Any) -> Any:
        try:
            return method(self, *arguments, **options)
        except sqlite3.OperationalError as error:
            keep_cause(error)
            if getattr(error, "sqlite_errorcode", 0) == sqlite3.SQLITE_ERROR and not cause(error):
                _confirm(getattr(self, "connection", self))
            raise

    return call


def fetching(method: Callable[..., Any]) -> Any:
    """After a rollback that no call has reported, SQLite fails an open query by itself."""

    @wraps(method)
    def call(self: Any, *arguments: Any, **options: Any) -> Any:
        try:
            return method(self, *arguments, **options)
        except sqlite3.OperationalError as error:
            keep_cause(error)
            is_bare = code_of(error) in _AFTER_ROLLBACK and not cause(error)
            if is_bare and self.connection.in_transaction:
                _confirm(self.connection)
            raise

    return call


def _confirm(db: sqlite3.Connection) -> None:
    try:
        statement(db, "SELECT 1")().close()
    except sqlite3.Error as refusal:
        keep_cause(refusal)
        # Otherwise the program's own authorizer or interrupt has stopped it.
        if cause(refusal):
            _refuse(db, refusal)


@as_one_call
def _refuse(db: sqlite3.Connection, refusal: sqlite3.Error) -> None:
    """SQLite's error may have left rows, so the refusal that hides it fails the transaction."""
    if db.in_transaction:
        # This changes nothing, but counts as the batch's change.
        try:
            statement(db, EMPTY_CHANGE)()
        except sqlite3.Error as error:
            keep_cause(error)
    raise refusal from None


class _Uncached(str):
    """A text that `sqlite3` does not find among its prepared statements."""

    __hash__ = object.__hash__
    __eq__ = object.__eq__


def reentrant(method: Callable[..., Any]) -> Any:
    """From Python 3.12, a call from an adapter would get the statement that is being bound."""

    @wraps(method)
    def call(self: Any, sql: Any, /, *arguments: Any, **options: Any) -> Any:
        if isinstance(sql, str) and self.connection.ownership.turn._is_owned():
            sql = _Uncached(str.__str__(sql))
        return method(self, sql, *arguments, **options)

    return call
