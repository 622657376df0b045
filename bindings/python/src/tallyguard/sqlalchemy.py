"""SQLAlchemy on a sealed database. Importing this registers the dialect.

engine = sqlalchemy.create_engine("sqlite+tallyguard:///site", connect_args={"volume": volume})
"""

from collections.abc import Callable
from functools import wraps
from typing import Any, TypeVar, cast
from weakref import WeakKeyDictionary, WeakSet

from sqlalchemy import URL, Connection, Engine, Pool, QueuePool, event
from sqlalchemy.dialects import registry
from sqlalchemy.dialects.sqlite.base import SQLiteExecutionContext
from sqlalchemy.dialects.sqlite.pysqlite import SQLiteDialect_pysqlite
from sqlalchemy.exc import ArgumentError, DBAPIError, InvalidRequestError
from sqlalchemy.orm import Session, SessionTransaction, sessionmaker

from . import sql
from ._errors import after_a_write, put_in_doubt
from ._transaction import refuse_coroutine

__all__ = ["Dialect", "transact"]

Result = TypeVar("Result")

_closures: WeakKeyDictionary[Connection, sql.Connection] = WeakKeyDictionary()
"""The `tx` of each connection that `transact` has made. Nobody else gets such a connection."""
_autocommits: WeakKeyDictionary[sql.Connection, bool] = WeakKeyDictionary()
"""For each one with `autocommit=False`, whether SQLAlchemy has since put it under AUTOCOMMIT."""
_handed_out: WeakSet[sql.Connection] = WeakSet()
"""Those of them whose `connect` listeners have run. What a listener does needs no commit."""
_sharers: WeakKeyDictionary[sql.Connection, WeakSet[SessionTransaction]] = WeakKeyDictionary()
"""For each connection, the sessions' transactions that take part in its own."""
_saved: WeakSet[SessionTransaction] = WeakSet()
"""Those of which a connection has committed, or commits each statement."""


def _unpooled(db: Any) -> Any:
    """SQLAlchemy passes a dialect the driver's connection at times, and the pool's at others."""
    return getattr(db, "dbapi_connection", db)


class _Context(SQLiteExecutionContext):
    def create_default_cursor(self) -> Any:
        tx = _closures.get(self.root_connection)
        return tx.cursor() if tx and tx._is_running else super().create_default_cursor()


class Dialect(SQLiteDialect_pysqlite):
    driver = "tallyguard"
    supports_statement_cache = True
    execution_ctx_cls = _Context

    @classmethod
    def import_dbapi(cls) -> Any:
        return sql

    @classmethod
    def get_pool_class(cls, url: URL) -> type[Pool]:
        return QueuePool

    def create_connect_args(self, url: URL) -> Any:
        if url.query or url.host or url.username or not url.database:
            raise ArgumentError("the URL is sqlite+tallyguard:///NAME. Options go in connect_args")
        return [url.database], {"check_same_thread": False}

    def connect(self, *arguments: Any, **options: Any) -> Any:
        # The dialect begins whole transactions, which is what a program asks for with False.
        if (autocommit := options.pop("autocommit", None)) is True:
            raise ArgumentError('in place of autocommit=True, use isolation_level="AUTOCOMMIT"')
        db = cast(sql.Connection, super().connect(*arguments, **options))
        if autocommit is False:
            _autocommits[db] = False
        return db

    def set_isolation_level(self, db: Any, level: Any) -> None:
        # SQLAlchemy's would set `read_uncommitted` too, which does nothing here, and can fail.
        _unpooled(db).isolation_level = None if level == "AUTOCOMMIT" else ""
        if _unpooled(db) in _autocommits:
            _autocommits[_unpooled(db)] = level == "AUTOCOMMIT"
        if _unpooled(db) in _handed_out:
            db._hold_changes(level != "AUTOCOMMIT")

    def detect_autocommit_setting(self, db: Any) -> bool:
        return _autocommits.get(_unpooled(db), db.isolation_level is None)

    def do_begin(self, db: Any) -> None:
        _sharers.pop(_unpooled(db), None)
        if self.detect_autocommit_setting(db) or db.in_transaction:
            return
        # With `autocommit=False`, `sqlite3` always has a transaction too.
        db._begin_for_framework(is_lazy=_unpooled(db) not in _autocommits)

    def do_release_savepoint(self, connection: Connection, name: str) -> None:
        super().do_release_savepoint(connection, name)  # type: ignore[no-untyped-call]
        db = _unpooled(connection.connection)
        if not (connection in _closures or db.in_transaction):
            _saved.update(_sharers.get(db, ()))

    def do_commit(self, db: Any) -> None:
        # SQLAlchemy takes a commit for the end even if it fails, as at a deferred constraint.
        db.dbapi_connection.__exit__(None, None, None)
        _saved.update(_sharers.get(db.dbapi_connection, ()))

    # A closure's session has two phases, which puts `before_commit` and the last flush inside the
    # closure, and `after_commit` after its ack. The closure itself begins and ends the transaction.

    def do_begin_twophase(self, connection: Connection, xid: Any) -> None:
        if connection not in _closures:
            raise NotImplementedError("SQLite has no two-phase transactions")

    def do_prepare_twophase(self, connection: Connection, xid: Any) -> None:
        pass

    def do_rollback_twophase(self, connection: Connection, *_: Any, **__: Any) -> None:
        pass

    def do_rollback_to_savepoint(self, connection: Connection, name: str) -> None:
        # A savepoint that the body left open has gone with its closure.
        if connection not in _closures or _closures[connection]._is_running:
            super().do_rollback_to_savepoint(connection, name)  # type: ignore[no-untyped-call]

    def do_commit_twophase(self, connection: Connection, *_: Any, **__: Any) -> None:
        if _closures[connection]._is_running:
            raise InvalidRequestError("a closure is one transaction, which its body cannot commit")


@event.listens_for(Pool, "checkout")
def _hand_out(db: Any, *_: Any) -> None:
    if isinstance(db, sql.Connection) and db in _autocommits:
        _handed_out.add(db)
        db._hold_changes(not _autocommits[db])


@event.listens_for(Session, "after_begin")
def _note_a_sharer(_: Session, transaction: SessionTransaction, connection: Connection) -> None:
    if isinstance(connection.dialect, Dialect):
        db = _unpooled(connection.connection)
        _sharers.setdefault(db, WeakSet()).add(transaction)
        if not (connection in _closures or db.in_transaction):
            _saved.add(transaction)


def _in_doubt_once_saved(commit: Callable[..., None]) -> Callable[..., None]:
    """A commit can fail in a hook, or at a second database. No event sees what it then raises."""

    @wraps(commit)
    def whole(transaction: SessionTransaction, *arguments: Any, **options: Any) -> None:
        try:
            commit(transaction, *arguments, **options)
        except Exception as error:
            if transaction in _saved:
                put_in_doubt(error)
            raise

    return whole


SessionTransaction.commit = _in_doubt_once_saved(SessionTransaction.commit)  # type: ignore[method-assign]


def transact(source: Engine | sessionmaker[Any], body: Callable[[Session], Result]) -> Result:
    """Calls `body(session)` as one transaction, whose statements do not wait for the mesh.

    It returns only if that has committed, and `after_commit` hooks run after the ack. The body must
    let nothing out except by returning, as for `tallyguard.transact`. The session is then closed,
    and its objects keep their values. A failure, even one in doubt, rolls the session back.
    """
    engine, make = (source, Session) if isinstance(source, Engine) else (source.kw["bind"], source)
    if not isinstance(engine.dialect, Dialect):
        raise TypeError("the engine's URL does not start with sqlite+tallyguard")
    with (
        engine.connect() as connection,
        make(bind=connection, twophase=True, expire_on_commit=False) as session,
    ):

        def run(tx: sql.Connection) -> Result:
            _closures[connection] = tx
            whole = session.begin()
            begun = session.connection().get_transaction()
            refuse_coroutine(result := body(session))
            if not (whole.is_active and begun and begun.is_active):
                raise InvalidRequestError("the body has ended its transaction, so nothing is saved")
            whole.prepare()
            return result

        try:
            result = cast(sql.Connection, connection.connection.dbapi_connection).transact(run)
        except BaseException as error:
            # After a mere close, the objects that it flushed would pass for saved ones.
            session.rollback()
            if isinstance(error, sql.Error):
                raise DBAPIError.instance(None, None, error, sql.Error) from error
            raise
        with after_a_write():
            session.commit()
        return result


registry.register("sqlite.tallyguard", __name__, "Dialect")
