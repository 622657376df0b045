"""SQLAlchemy on a sealed database. Importing this registers the dialect.

engine = sqlalchemy.create_engine("sqlite+tallyguard:///site", connect_args={"volume": volume})
"""

import math
from collections.abc import Callable
from functools import wraps
from typing import Any, TypeVar, cast
from weakref import WeakKeyDictionary, WeakSet

from sqlalchemy import URL, Connection, Engine, Pool, QueuePool, StaticPool, Transaction, event
from sqlalchemy.dialects import registry
from sqlalchemy.dialects.sqlite.base import SQLiteExecutionContext
from sqlalchemy.dialects.sqlite.pysqlite import SQLiteDialect_pysqlite
from sqlalchemy.engine import ExceptionContext
from sqlalchemy.exc import ArgumentError, DBAPIError, DisconnectionError, InvalidRequestError
from sqlalchemy.orm import Session, SessionTransaction, sessionmaker
from sqlalchemy.pool import ConnectionPoolEntry, PoolProxiedConnection

from . import sql
from ._errors import after_a_write, put_in_doubt
from ._transaction import refuse_coroutine

__all__ = ["Dialect", "transact"]

Result = TypeVar("Result")

_closures: WeakKeyDictionary[Connection, sql.Connection] = WeakKeyDictionary()
"""The `tx` of each connection that `transact` has made. Nobody else gets such a connection."""
_USERS = "tallyguard.users"
"""A key of the pool's `info`, which it clears for each new connection."""


def _unpooled(db: Any) -> Any:
    """SQLAlchemy passes a dialect the driver's connection at times, and the pool's at others."""
    return getattr(db, "dbapi_connection", db)


def _refuse_autocommit(autocommit: object) -> None:
    if autocommit != sql.LEGACY_TRANSACTION_CONTROL:
        raise ArgumentError(
            "the dialect begins its own transactions, so leave out the driver's autocommit. In"
            ' place of True, use isolation_level="AUTOCOMMIT". With False, also leave out any'
            " isolation_level=None, under which each statement would commit"
        )


def _floor(value: Any) -> object:
    """SQLAlchemy's raises where SQLite's does not, so no index on it could be checked."""
    try:
        number = float(value) if isinstance(value, str) else value
        return math.floor(number) if abs(number) < 2**63 else number
    except (TypeError, ValueError):
        return None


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
        _refuse_autocommit(options.get("autocommit", sql.LEGACY_TRANSACTION_CONTROL))
        with after_a_write():
            db = cast(sql.Connection, super().connect(*arguments, **options))
        db._restrict_settings(everywhere=False)
        return db

    def on_connect(self) -> Callable[[Any], None]:
        define_functions = super().on_connect()

        def set_up(db: Any) -> None:
            define_functions(db)
            db.create_function("floor", 1, _floor, deterministic=True)

        return set_up

    def set_isolation_level(self, db: Any, level: Any) -> None:
        # SQLAlchemy's would set `read_uncommitted` too, which does nothing here, and can fail.
        _unpooled(db).isolation_level = None if level == "AUTOCOMMIT" else ""

    def detect_autocommit_setting(self, db: Any) -> bool:
        return db.isolation_level is None

    def do_begin(self, db: Any) -> None:
        _refuse_autocommit(db.autocommit)
        if not (self.detect_autocommit_setting(db) or db.in_transaction):
            db.begin()

    def do_commit(self, db: Any) -> None:
        # SQLAlchemy takes a commit for the end even if it fails, as at a deferred constraint.
        db.dbapi_connection.__exit__(None, None, None)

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


@event.listens_for(Dialect, "handle_error")
def _put_in_doubt(context: ExceptionContext) -> None:
    """The statement may be a hook's, or a second database's, within a `commit` that has saved."""
    put_in_doubt(context.original_exception)


def _put_failures_in_doubt(owner: type, name: str) -> None:
    """A hook may call the volume itself, and no event of SQLAlchemy's sees what a hook raises."""
    method = getattr(owner, name)

    @wraps(method)
    def doubting(*arguments: Any, **options: Any) -> Any:
        with after_a_write():
            return method(*arguments, **options)

    setattr(owner, name, doubting)


# Each runs hooks after a commit, which may have failed in doubt.
_put_failures_in_doubt(SessionTransaction, "commit")
_put_failures_in_doubt(SessionTransaction, "rollback")
_put_failures_in_doubt(Transaction, "rollback")
_put_failures_in_doubt(Session, "close")
_put_failures_in_doubt(Connection, "close")
# What a `handle_error` hook raises takes the place of any statement's or commit's error.
_put_failures_in_doubt(Connection, "_handle_dbapi_exception")


@event.listens_for(Pool, "checkout")
def _hand_out(db: Any, entry: ConnectionPoolEntry, user: PoolProxiedConnection) -> None:
    """Each user starts with the settings that the `connect` listeners have made.

    A `StaticPool` lends one connection to several at once, who then share all of it.
    """
    if isinstance(db, sql.Connection):
        # Other pools can lend it again while its last user is still valid.
        is_static = isinstance(cast(Any, user)._pool, StaticPool)
        is_shared = is_static and any(other.is_valid for other in entry.info.get(_USERS, ()))
        if not is_shared and db._take_settings_change() and _USERS in entry.info:
            raise DisconnectionError("its last user changed a setting")
        entry.info.setdefault(_USERS, WeakSet()).add(user)
        db._restrict_settings(everywhere=False)


@event.listens_for(Session, "after_begin")
def _lend_to_session(_: Session, begun: SessionTransaction, connection: Connection) -> None:
    """A session takes a connection for each transaction, so a setting would end at its commit."""
    # Only the transaction knows whether it has taken the connection from an engine.
    if isinstance(connection.dialect, Dialect) and begun._connections[connection][3]:
        _unpooled(connection.connection)._restrict_settings(everywhere=True)


@event.listens_for(Pool, "reset")
def _take_back(db: Any, _entry: object, _state: object) -> None:
    """The pool's other listeners are no part of a session."""
    if isinstance(db, sql.Connection):
        db._restrict_settings(everywhere=False)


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
