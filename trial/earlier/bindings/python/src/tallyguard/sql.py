"""A DB-API driver for sealed SQLite databases, which works like `sqlite3`.

It has that module's exceptions, adapters and converters. A call returns or raises only when the
mesh has confirmed this instance, and has acked all that the call made or saw. For the volume's
error behind an `OperationalError`, ask `tallyguard.cause`.
"""

import os
import sqlite3
from collections.abc import Iterator
from contextlib import closing
from importlib import import_module
from sqlite3.dbapi2 import (
    PARSE_COLNAMES,
    PARSE_DECLTYPES,
    Binary,
    DatabaseError,
    DataError,
    Date,
    DateFromTicks,
    Error,
    IntegrityError,
    InterfaceError,
    InternalError,
    NotSupportedError,
    OperationalError,
    ProgrammingError,
    Time,
    TimeFromTicks,
    Timestamp,
    TimestampFromTicks,
    Warning,
    register_adapter,
    register_converter,
)
from typing import Any

from . import _native
from ._blob import Blob
from ._errors import Removed
from ._native import Cursor, sqlite_version
from ._row import Row
from ._volume import Volume

__all__ = [
    "LEGACY_TRANSACTION_CONTROL",
    "PARSE_COLNAMES",
    "PARSE_DECLTYPES",
    "Binary",
    "Blob",
    "Connection",
    "Cursor",
    "DataError",
    "DatabaseError",
    "Date",
    "DateFromTicks",
    "Error",
    "IntegrityError",
    "InterfaceError",
    "InternalError",
    "NotSupportedError",
    "OperationalError",
    "ProgrammingError",
    "Row",
    "Time",
    "TimeFromTicks",
    "Timestamp",
    "TimestampFromTicks",
    "Warning",
    "apilevel",
    "connect",
    "paramstyle",
    "register_adapter",
    "register_converter",
    "sqlite_version",
    "sqlite_version_info",
    "threadsafety",
]

apilevel, paramstyle, threadsafety = "2.0", "qmark", 3
sqlite_version_info = tuple(map(int, sqlite_version.split(".")))
LEGACY_TRANSACTION_CONTROL = -1

_NO_HOOKS = "It would see what the mesh has not confirmed"
_NO_EXTENSIONS = "FTS, R*Tree and JSON are built in. For the rest, use create_function"


class Connection(_native.Connection):
    """A connection to a sealed database. `Volume.connect` opens one."""

    __slots__ = ()

    Warning, Error, InterfaceError, DatabaseError = Warning, Error, InterfaceError, DatabaseError
    DataError, OperationalError, IntegrityError = DataError, OperationalError, IntegrityError
    InternalError, ProgrammingError = InternalError, ProgrammingError
    NotSupportedError = NotSupportedError

    set_authorizer = Removed(f"{_NO_HOOKS}. To refuse writes, use PRAGMA query_only")
    set_progress_handler = Removed(f"{_NO_HOOKS}. To stop a statement, use interrupt")
    set_trace_callback = Removed(f"{_NO_HOOKS}. Log from a cursor class of your own")
    enable_load_extension = Removed(_NO_EXTENSIONS)
    load_extension = Removed(_NO_EXTENSIONS)
    deserialize = Removed("Use restore, which replaces what the sealed database holds")

    def blobopen(
        self, table: str, column: str, row: int, /, *, readonly: bool = False, name: str = "main"
    ) -> Blob:
        """A file over `read_blob` and `write_blob`."""
        return Blob(self, (table, column, row), name, readonly)

    def backup(
        self,
        target: "Connection | sqlite3.Connection",
        *,
        pages: int = -1,
        name: str = "main",
        sleep: float = 0.25,
    ) -> None:
        """Copies the database to `target` in one step, so `pages` and `sleep` change nothing."""
        if target is self:
            raise ValueError("target cannot be the same connection instance")
        image = self.serialize(name=name)
        if isinstance(target, Connection):
            return target.restore(image)
        with closing(sqlite3.connect(":memory:")) as copy:
            if image:
                copy.deserialize(image)
            copy.backup(target)

    def iterdump(self, **options: Any) -> Iterator[str]:
        """The statements that would make the database again."""
        lines: Iterator[str] = import_module("sqlite3.dump")._iterdump(self, **options)
        return lines


def connect(
    database: str | os.PathLike[str],
    *,
    volume: Volume,
    timeout: float = 5.0,
    detect_types: int = 0,
    isolation_level: str | None = "",
    check_same_thread: bool = True,
    cached_statements: int = 128,
    autocommit: bool | int = LEGACY_TRANSACTION_CONTROL,
    factory: None = None,
) -> Connection:
    """Opens a database in `volume`, and makes it if it is not there.

    The options are those of `sqlite3.connect`. `cached_statements` changes nothing.
    """
    if factory is not None:
        raise TypeError(
            "factory= has been removed. Set the connection's row_factory, give its cursor() a"
            " subclass of tallyguard.sql.Cursor, or wrap it in a class of your own"
        )
    if not isinstance(volume, Volume):
        raise TypeError(f"volume must be a tallyguard.Volume, not {type(volume).__name__}")
    name = os.fspath(database)
    # A program that uses these expects that nothing is stored.
    if name in ("", ":memory:") or "\0" in name:
        raise ValueError(f"{name!r} cannot be the name of a sealed database")
    link = _native.open(volume._handle.value, name, timeout, detect_types, check_same_thread)
    connection = Connection(link)
    connection.isolation_level, connection.autocommit = isolation_level, autocommit
    return connection
